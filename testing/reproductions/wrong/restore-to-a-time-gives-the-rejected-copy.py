"""After a fork is settled, `--at` must refuse a time in the wrong copy's backups (P241).

A lone partition's disk is rolled back, so its backups fork, and those of the course that is to be
kept go to `fork-1`. That copy is lost. As the runbook says, it is restored from `fork-1`, the
partition is recreated on it, and it takes the destination over. Clients commit meanwhile. With
`control` none does until the take-over has ended.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

from rig import TMP, call, confirm, free_addrs, kill, need, parse, run, spawn, stop, verdict, within

from harness.launch import three_zones, topology

(backups := TMP / "backups").mkdir()
place, addrs = backups / "partition-1", free_addrs(3)
at = ("--addr", addrs[0], "--partition", 1)


def start(n):
    where = ("--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addrs[n])
    return spawn("serve", *where, "--backup-to", backups, "--backup-every", "1s")


def put(value):
    return run("put", *at, "--shard", 0, "k", value)[0]["root"]


def await_backup(where, holds):
    def is_there():
        return any(map(holds, parse(call("backup", "list", "--from", where).stdout)))

    need(within(30, is_there, 0.2), f"no backup came to {where.name}")


start(0)
node, store = start(1), TMP / "n1"
crews = [[addrs[0]], [addrs[1]]]
(TMP / "t.toml").write_text(
    topology(three_zones(addrs[:2]), crews, cluster="c", replicas=1, shards=4)
)
run("cluster", "init", TMP / "t.toml")
put("shared")
stop(node)
shutil.copytree(store, TMP / "snapshot")
node = start(1)
root = put("wrong copy")
await_backup(place, lambda it: it.get("root") == root)
time.sleep(2)
moment = datetime.now(UTC).isoformat()
time.sleep(2)
root = put("wrong copy, later")
await_backup(place, lambda it: it.get("root") == root)
stop(node)
for entry in store.iterdir():  # The directory itself stays, as in a volume's rollback.
    shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
shutil.copytree(TMP / "snapshot", store, dirs_exist_ok=True)
node = start(1)
confirm(addrs[1])
root = put("right copy")
await_backup(place / "fork-1", lambda it: it.get("root") == root)
kill(node)
shutil.rmtree(store)

run("restore", "--from", place / "fork-1", "--dir", TMP / "n2")
start(2)
run("cluster", "add-partition", "--recreate", 1, f"east={addrs[2]}", "--addr", addrs[0])
await_backup(place, lambda it: it.get("root") == root)
if "control" not in sys.argv:
    root = put("right copy, later")
    await_backup(place, lambda it: it.get("root") == root)
run("backup", "--dir", TMP / "n2", "--to", place, "--take-over")

done = call("restore", "--from", place, "--dir", TMP / "look", "--at", moment)
if done.returncode:
    need("took the place over" in done.stderr, f"the restore failed: {done.stderr}")
    verdict(True, f"the time is refused: {done.stderr}")
value = run("get", "--dir", TMP / "look", "--shard", 0, "k")[0]["value"]
verdict("wrong" not in value, f"restore --at exits 0, and gives {value!r}")
