"""`restore --at` a time that no backup covers should fail, not succeed without the commits before
that time.
"""

import time

from rig import TMP, call, lines, need, put, run, verdict

store, place = TMP / "store", TMP / "backups"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k1", "v")]}]))
run("backup", "--dir", store, "--to", place)
run("put", "--dir", store, "--shard", 1, "k2", "v")
time.sleep(3)
moment = time.strftime("%F %T", time.gmtime())
time.sleep(2)
run("delete", "--dir", store, "--shard", 1, "k2")  # the mistake that is to be undone


def keys(name):
    return [entry["key"] for entry in run("dump", "--dir", TMP / name)[1:]]


done = call("restore", "--from", place, "--dir", TMP / "uncovered", "--at", moment)
run("backup", "--dir", store, "--to", place)
run("restore", "--from", place, "--dir", TMP / "covered", "--at", moment)
need(keys("covered") == ["k1", "k2"], "a backup that covers the time did not restore it")
if done.returncode:
    verdict(True, f"refused: {done.stderr}")
verdict(
    keys("uncovered") == ["k1", "k2"],
    f"restore --at exits 0{', with only a warning,' * bool(done.stderr)} and gives {len(keys('uncovered'))} of the 2 keys of that time",
)
