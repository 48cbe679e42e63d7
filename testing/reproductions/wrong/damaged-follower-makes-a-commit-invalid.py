"""With three copies, others answer for a damaged one (failures.md), and `Invalid` means a broken
limit or another store (python.md).

Shard 0 of each copy is garbled in turn. New clients that read from followers send a commit.
With `control` nothing is garbled.
"""

import os
import sys

from pools import Pool

from rig import call, need, stop, verdict, within

from harness import launch

COMMITS = """
const { Client, Commit } = await import(process.env.SHARDROOT_JS);
for (let n = 0; n < 20; n++) {
  const client = new Client(process.argv[1], { followerReads: true });
  const saved = client.group("acme").commit(new Commit().put("", "k", "v"));
  await saved.catch((error) => console.log(error.name, error.message));
  client.close();
}
"""
pool = Pool(partitions=1, replicas=3).form()
for n in range(3):
    need(within(30, lambda: not call("cluster", "status", *pool.at, "--check").returncode), "ill")
    call("compact", *pool.at, "--partition", 0)
    stop(pool.children[n])
    for table in pool.dirs[n].glob("tables/00000-*") if "control" not in sys.argv else ():
        os.pwrite(os.open(table, os.O_RDWR), os.urandom(16), 20)
    pool.start(n)
    need(within(30, lambda: not call("cluster", "status", *pool.at, "--check").returncode), "ill")
    if failed := launch.system("node", "--input-type=module", "-e", COMMITS, pool.at[1]):
        verdict(False, failed)
verdict(True, "60 commits were saved")
