"""The recipe for one group brings back what was lost "by a bug or a mistake" (restore.md, Q218).

The mistake is a retention rule that is far too short. The recipe must bring the message back for good,
or fail. With `control` the mistake is a delete.
"""

import subprocess
import sys
import time

from pools import Pool

from rig import TMP, call, need, run, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1).form()
acme = *pool.at, "--group", "acme"


def has_message():
    return run("get", *acme, "--lane", "c/9", "m/1")[0]["value"] == "hi"


run("retention", "set", *acme, "--keys", "m/", "--after", "30d")
run("put", *acme, "--lane", "c/9", "m/1", "hi")
time.sleep(6)
moment = time.strftime("%F %T", time.gmtime())
time.sleep(2)
if "control" in sys.argv:
    run("delete", *acme, "--lane", "c/9", "m/1")
else:
    run("retention", "set", *acme, "--keys", "m/", "--after", "3s")
need(within(30, lambda: not has_message()), "the message was not deleted")
dump = "dump", "--from", backups, "--group", "acme", "--at", moment
need(within(30, lambda: call(*dump).returncode == 0, 1), "no backup covers the moment")

recipe = pool.recipe_for_one_group(backups, moment)
done = subprocess.run(["bash", "-c", recipe], cwd=TMP, capture_output=True, text=True, timeout=100)
if done.returncode:
    verdict("rule" in done.stderr, f"the recipe fails: {done.stderr[-200:]}")
is_gone = within(15, lambda: not has_message(), 0.5)
verdict(
    not is_gone, f"the recipe exits 0, and the message {'is gone again' if is_gone else 'stays'}"
)
