"""`seq_at` should never be late, also when the node is slow to answer.

All clocks are right. Ten old messages, the date T, and ten messages 2 s after T. The caller asks
for T while the node is paused for 6 s, and deletes what is before the answer. With `control` there
is no pause. It needs the Python client.
"""

import signal
import sys
import threading
import time

import shardroot
from rig import TMP, serve, verdict

node, addr = serve(TMP / "store", "--shards", 8)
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
    time.sleep(2)
    if sys.argv[1:] != ["control"]:
        node.send_signal(signal.SIGSTOP)
        threading.Timer(6, node.send_signal, [signal.SIGCONT]).start()
        time.sleep(0.3)  # until every thread has stopped
    seq = client.seq_at(date)
    client.commit(shardroot.Commit().delete_range(1, "c/9/m/", "c/9/m0", before_seq=seq + 1))
    left = sum(it.version > old for it in client.scan(shardroot.Scan.prefix(1, "c/9/m/")).entries)
verdict(
    seq <= old,
    f"the store was at seq {old} at that date, and seq_at gave {seq}; {left} of the 10 later messages are left",
)
