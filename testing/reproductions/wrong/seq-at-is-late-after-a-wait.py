"""A caller's clock should not be able to make `seq_at` late (guarantees.md, "A date from the
caller").

The caller's clock is an hour ahead. Ten old messages, the date T by that clock, and ten messages 2
s after T. The caller asks for T while the node restarts, which takes 8 s, and deletes what is
before the answer. With `control` the caller's clock is right. It needs the Python client.
"""

import sys
import threading
import time

from rig import TMP, free_addrs, serve, stop, verdict

real_time = time.time
if "control" not in sys.argv:
    time.time = lambda: real_time() + 3600  # this process's wall clock, the client's included
import shardroot

[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
with shardroot.Client(addr) as client:

    def write():
        return [
            client.commit(shardroot.Commit().append(1, "c/9/m/", "text")).seq for _ in range(10)
        ][-1]

    old = write()
    time.sleep(2)
    date = time.time()
    time.sleep(2)
    write()
    time.sleep(3)
    at_once = client.seq_at(date)
    stop(node)
    threading.Timer(8, lambda: serve(TMP / "store", listen=addr)).start()
    seq = client.seq_at(date)
    client.commit(shardroot.Commit().delete_range(1, "c/9/m/", "c/9/m0", before_seq=seq + 1))
    left = sum(it.version > old for it in client.scan(shardroot.Scan.prefix(1, "c/9/m/")).entries)
verdict(
    seq <= old,
    f"the store was at seq {old} at that date; seq_at gave {at_once}, and {seq} across a restart; {left} of the 10 later messages are left",
)
