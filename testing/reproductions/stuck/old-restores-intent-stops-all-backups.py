"""A restored cluster backs up once "every partition exists, with the catalogue" (restore.md).

The restore is killed just after that. The cluster is healthy, and makes backups. Later an
`add-partition` loses its machine. The other partitions' backups must go on. With `control` the
restore is not killed.
"""

import shutil
import sys
from contextlib import suppress

from pools import Pool

from rig import TMP, call, free_addrs, kill, need, parse, run, spawn, verdict, within


def is_backed_up(value: str, partition: int = 0) -> bool:
    def has_it() -> bool:
        shutil.rmtree(look := TMP / "look", ignore_errors=True)
        call("restore", "--from", backups / f"partition-{partition}", "--dir", look)
        return f'"{value}"' in call("get", "--dir", look, "--shard", 0, "k").stdout

    run("put", *pool.at, "--partition", partition, "--shard", 0, "k", value)
    return within(15, has_it, 0.5)


def is_planned() -> bool | None:
    with suppress(OSError):
        return new.encode() in (pool.dirs[0] / "map").read_bytes()


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s")
run("cluster", "init", pool.topology)
need(is_backed_up("first") and is_backed_up("first", 1), "no backup")
pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
pool.start(*pool.children)
restore = spawn("cluster", "restore", "--from", backups, pool.topology, "--take-over")
is_seated = within(30, lambda: all((it / "member").exists() for it in pool.dirs), 0.001)
need(is_seated, "no restore")
restore.wait() if "control" in sys.argv else kill(restore)
status = "cluster", "status", *pool.at
need(is_backed_up("second"), "no backup after the restore")
need(within(30, lambda: not call(*status, "--check").returncode, 0.5), "it is not healthy")

(new,) = free_addrs(1)
node = spawn("serve", "--cluster", pool.name, "--dir", TMP / "new", "--listen", new)
addition = spawn("cluster", "add-partition", "--plain", f"z0={new}", *pool.at)
need(within(20, is_planned, 0.001), "no partition is planned")
kill(node)
kill(addition)
need("planned" in call(*status).stdout, "the partition was created")
holds = is_backed_up("third") and is_backed_up("fourth")
last = parse(call(*status).stdout)[0]["problems"][-1]["message"]
verdict(holds, f"partition 0 backs up: {holds}; {last}")
