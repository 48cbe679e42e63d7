"""`load` "refuses if a retention rule has come since that deletes them sooner" (restore.md, Q218).

Messages are kept for 30 days. After the moment, the group gets a rule for `typing/`, which matches none of
its keys. With `longer` the pool gets a rule of ten years instead. One message is deleted by mistake, and the
manual's recipe is run. The group must then have its messages. With `control` no rule comes.
"""

import subprocess
import sys
import time

from pools import Pool

from rig import TMP, call, need, run, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1).form()
acme = *pool.at, "--group", "acme"
run("retention", "set", *acme, "--keys", "m/", "--after", "30d")
for n in range(5):
    run("put", *acme, "--lane", "c/9", f"m/{n}", "hi")
time.sleep(4)
moment = time.strftime("%F %T", time.gmtime())
time.sleep(2)
if "longer" in sys.argv:
    run("retention", "set", *pool.at, "--groups", "--keys", "*", "--after", "3650d")
elif "control" not in sys.argv:
    run("retention", "set", *acme, "--keys", "typing/", "--after", "1h")
run("delete", *acme, "--lane", "c/9", "m/1")
dump = "dump", "--from", backups, "--group", "acme", "--at", moment
need(within(30, lambda: call(*dump).returncode == 0, 1), "no backup covers the moment")

recipe = pool.recipe_for_one_group(backups, moment)
done = subprocess.run(["bash", "-c", recipe], cwd=TMP, capture_output=True, text=True, timeout=100)
keys = sum("key" in it for it in run("dump", *acme))
verdict(
    keys == 5,
    f"the group had 4 of 5 messages, and has {keys}. The recipe exits {done.returncode}: {done.stderr.splitlines()[-1]}",
)
