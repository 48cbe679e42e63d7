"""An interrupted restore resumes, and `cluster status` gives the way out (restore.md, 1141).

A restore of three partitions loses partition 1's machine, and that partition is recreated on another.
Status then says to run the restore again. After that, partition 0 must back up. With `control` the
machine comes back.
"""

import shutil
import sys

from pools import Pool

from rig import TMP, call, free_addrs, kill, need, run, spawn, verdict, within


def is_backed_up(value: str, partition: int = 0) -> bool:
    def has_it() -> bool:
        shutil.rmtree(look := TMP / "look", ignore_errors=True)
        call("restore", "--from", backups / f"partition-{partition}", "--dir", look)
        return f'"{value}"' in call("get", "--dir", look, "--shard", 0, "k").stdout

    run("put", *pool.at, "--partition", partition, "--shard", 0, "k", value)
    return within(15, has_it, 0.5)


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=3)
run("cluster", "init", pool.topology)
need(all(is_backed_up("first", it) for it in range(3)), "no backup")
pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
pool.start(*pool.children)
restore = "cluster", "restore", "--from", backups, pool.topology, "--take-over"
first = spawn(*restore)
need(within(30, (pool.dirs[0] / "member").exists, 0.001), "no restore")
kill(first)
pool.kill(1)
run("put", *pool.at, "--partition", 0, "--shard", 0, "k", "second")
if "control" in sys.argv:
    pool.start(1)
else:
    (new,) = free_addrs(1)
    pool.topology.write_text(pool.topology.read_text().replace(pool.addrs[1], new))
    pool.addrs[1], pool.dirs[1] = new, TMP / "new"
    run("restore", "--from", backups / "partition-1", "--dir", pool.dirs[1])
    pool.start(1)
    run("cluster", "add-partition", "--recreate", 1, f"z1={new}", "--addr", pool.addrs[0])
rerun = call(*restore)
holds = is_backed_up("third")
verdict(holds, f"partition 0 backs up: {holds}; the rerun exits {rerun.returncode}: {rerun.stderr}")
