"""`dump --dir DIR --group G --sealed` reads a restored pooled store (restore.md).

The group has sent a letter to another of the same store, and the backup has it applied. With `control`
it has sent none.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, run, verdict

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1).form()
ops = [{"op": "add", "key": "n", "by": 1}]
own, other = {"group": "acme", "ops": ops}, {"group": "zeta", "ops": ops}
requests = [own, other] if "control" in sys.argv else [own | {"send": [other]}]
run("apply", *pool.at, stdin=lines(requests))
time.sleep(5)
run("restore", "--from", backups / "partition-0", "--dir", TMP / "look")
dump = "dump", "--dir", TMP / "look", "--sealed", "--group"
need(run(*dump, "zeta")[-1].get("value") == "1", "the backup lacks the letter")
done = call(*dump, "acme")
verdict(not done.returncode, f"exit {done.returncode}: {done.stderr}")
