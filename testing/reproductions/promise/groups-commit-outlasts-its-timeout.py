"""P328: `timeout` bounds one request "with all its retries". A group's commit waits for most of its
timeout to find its partition, whose disk is slow. It must end within that timeout. With `control`
it finds the partition at once.
"""

import signal
import sys
import threading
import time
from contextlib import suppress

from pools import Pool

from rig import run, verdict
from shardroot import Client, Commit, Refused, Unknown

pool = Pool(partitions=1).form()
pool.kill(0)
pool.flags = ("--fsync-delay", "2500ms")
pool.start(0)
run("get", *pool.at, "--group", "acme", "--timeout", "100s", "k")
if "control" not in sys.argv:
    pool.children[0].send_signal(signal.SIGSTOP)
    threading.Timer(1.6, pool.children[0].send_signal, [signal.SIGCONT]).start()
began = time.monotonic()
with suppress(Refused, Unknown):
    Client(pool.at[1], timeout=2).group("acme").commit(Commit().put("lane", "k", "v"))
took = time.monotonic() - began
verdict(took < 2.6, f"with a timeout of 2 s, the commit took {took:.1f} s")
