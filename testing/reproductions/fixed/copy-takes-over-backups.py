"""A `cp -a` of a store that goes its own way, and backs up to the same place, should not lock the
original out.
"""

from rig import TMP, call, lines, put, run, system, verdict

real, copy, place = TMP / "real", TMP / "copy", TMP / "backups"


def commits(*keys):
    return lines({"ops": [put(1, key, "v")]} for key in keys)


run("apply", "--dir", real, "--shards", 8, stdin=commits("k"))
system("cp", "-aT", "--sparse=always", real, copy)
run("apply", "--dir", real, stdin=commits("real1"))
run("backup", "--dir", real, "--to", place)
call("apply", "--dir", copy, stdin=commits("test1", "test2", "test3"))
theirs = call("backup", "--dir", copy, "--to", place)
run("apply", "--dir", real, stdin=commits("real2"))
ours = call("backup", "--dir", real, "--to", place)
restore = call(
    "restore", "--from", place, "--dir", TMP / "restored"
)  # it may refuse to choose between the two
keys = (
    []
    if restore.returncode
    else [entry["key"] for entry in run("dump", "--dir", TMP / "restored")[1:]]
)
verdict(
    ours.returncode == 0 and keys in ([], ["k", "real1", "real2"]),
    f"the copy's backup exits {theirs.returncode}, the original's next exits {ours.returncode}, and restore gives {keys}",
)
