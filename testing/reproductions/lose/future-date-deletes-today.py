"""A caller whose clock is a year ahead should not be able to delete today's messages with a 30-day
expiry by date.

This is the recipe in the manual of 0.1.0, whose programs keep running. An error from `seq_at`
counts as a fix. It needs the Python client.
"""

import time

from rig import TMP, serve, verdict

real_time = time.time
time.time = lambda: real_time() + 365 * 86_400  # this process's wall clock, the client's included
import shardroot

node, addr = serve(TMP / "store", "--shards", 8)
with shardroot.Client(addr) as client:
    for n in range(10):
        client.commit(shardroot.Commit().append(1, "c/9/m/", f"message {n}"))
    time.sleep(3)
    try:
        seq = client.seq_at(time.time() - 30 * 86_400)
    except (shardroot.Error, ValueError) as error:
        verdict(True, f"refused: {error}")
    client.commit(shardroot.Commit().delete_range(1, "c/9/m/", "c/9/m0", before_seq=seq + 1))
    left = len(client.scan(shardroot.Scan.prefix(1, "c/9/m/")).entries)
verdict(
    left == 10,
    f"seq_at gave {seq} for a date 335 days after the node's; {left} of 10 messages, 3 s old, are left",
)
