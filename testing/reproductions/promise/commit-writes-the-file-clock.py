"""A commit that changes k shards "touches only those k shards' files plus one commit record" (the brief).

Some other group once set a timer. After that, a plain put that follows ten quiet seconds also rewrites a
file of no shard. With `control` no timer was ever set.
"""

import sys
import time

from pools import Pool

from rig import verdict
from shardroot import Client, Commit

pool = Pool(partitions=1, replicas=3).form()
client = Client(pool.at[1])
client.group("other").commit(
    Commit().put("c", "k", "v", expire_after=None if "control" in sys.argv else 9999)
)
time.sleep(11)


def loose_files() -> dict:
    """Those beside the folders of shards, records and checkpoints, but for the observers' watermark."""
    files = (
        it for it in pool.dirs[0].iterdir() if it.is_file() and it.name not in ("live", "watermark")
    )
    return {it.name: (it.stat().st_mtime_ns, it.read_bytes()) for it in files}


before = loose_files()
client.group("g").commit(Commit().put("c", "k", "v"))
time.sleep(0.3)
changed = [name for name, now in loose_files().items() if before.get(name) != now]
verdict(not changed, f"besides its shard and its record, one put wrote {changed}")
