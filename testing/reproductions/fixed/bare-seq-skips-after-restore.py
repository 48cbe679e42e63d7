"""`watch --from SEQ`, with a seq from before a restore to an earlier one, should be refused or show
every commit since the restore.
"""

import time

from rig import TMP, call, lines, parse, put, run, serve, verdict


def commits(name, count):
    return lines({"ops": [put(1, f"{name}{n}", "v")]} for n in range(count))


run("apply", "--dir", TMP / "store", "--shards", 8, stdin=commits("early", 3))
run("backup", "--dir", TMP / "store", "--to", TMP / "backups")
run("apply", "--dir", TMP / "store", stdin=commits("lost", 3))
position = run("watch", "--dir", TMP / "store", "--from", 0, "--no-follow")[-1]["seq"]
run("restore", "--from", TMP / "backups", "--dir", TMP / "restored")
node, addr = serve(TMP / "restored")
run("apply", "--addr", addr, stdin=commits("new", 5))
shown, figures = [], []
for target in (("--addr", addr), ("--dir", TMP / "restored")):
    time.sleep(1)
    done = call("watch", *target, "--from", position, "--no-follow")
    count = sum(
        op["key"].startswith("new") for commit in parse(done.stdout) for op in commit.get("ops", ())
    )
    shown.append(count == 5 or (done.returncode and not count))
    figures.append(f"watch {target[0]} exits {done.returncode} and shows {count} of 5 new commits")
verdict(all(shown), "; ".join(figures))
