"""A restore can tell that the newest backup is missing if a schedule made it (P83, P248).

The newest scheduled record is gone, and a restore refuses. A `backup --take-over` then fails, as the
bucket denies its packs. The restore must still refuse. With `control` no take-over is tried.
"""

import sys
import time

import bucket

from rig import TMP, call, need, parse, run, serve, stop, verdict, within

PLACE, store = "s3://bucket/all/partition-0", TMP / "store"
node, addr = serve(store, "--shards", 4, "--backup-to", "s3://bucket/all", "--backup-every", "1s")
for value in ("older", "newest"):
    root = run("put", "--addr", addr, "--shard", 0, "k", value)[0]["root"]

    def is_there(root=root):
        listed = parse(call("backup", "list", "--from", PLACE).stdout)
        return any(it.get("root") == root for it in listed)

    need(within(30, is_there, 0.2), "no backup came")
time.sleep(2)
stop(node)
del bucket.objects[max(it for it in bucket.objects if it.endswith(".backup"))]
need(call("restore", "--from", PLACE, "--dir", TMP / "first").returncode, "it is not missed")
if "control" not in sys.argv:
    bucket.faults.append(
        lambda it: it.command == "PUT" and "/packs/" in it.key and it.fail(403, "QuotaExceeded")
    )
    need(call("backup", "--dir", store, "--to", PLACE, "--take-over").returncode, "it took over")
done = call("restore", "--from", PLACE, "--dir", TMP / "look")
if done.returncode:
    verdict(True, f"the restore is refused: {done.stderr}")
value = run("get", "--dir", TMP / "look", "--shard", 0, "k")[0]["value"]
verdict(value == "newest", f"the restore exits 0, and gives the {value} value")
