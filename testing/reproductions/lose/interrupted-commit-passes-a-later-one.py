"""A Python commit that was interrupted never applies after a later one of its client.

Ctrl-C comes while a large commit is handed to the Rust client. Its condition fails, a later commit
is saved, and the node restarts before either reply has arrived. With `control` Ctrl-C comes later,
while the caller waits.
"""

import signal
import sys
import threading
import time
from contextlib import suppress

import shardroot
from rig import TMP, free_addrs, kill, need, serve, verdict

from harness.proxy import Proxy, lose_while

[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
is_cut = threading.Event()
proxy = Proxy(addr, down=lose_while(is_cut))


def restart() -> None:
    kill(node)
    is_cut.clear()
    serve(TMP / "store", listen=addr)


client = shardroot.Client(proxy.addr)
client.commit(shardroot.Commit().put(1, "other", ""))
first = shardroot.Commit().if_present(1, "k").put(1, "k", "interrupted")
for n in range(20_000):
    first.put(2, str(n), "")
time.sleep(0.2)
is_cut.set()
signal.signal(signal.SIGALRM, signal.default_int_handler)
with suppress(KeyboardInterrupt):
    signal.setitimer(signal.ITIMER_REAL, 0.3 if "control" in sys.argv else 0.001)
    client.commit(first)
    need(False, "the first commit was not interrupted")
threading.Timer(1, restart).start()
later = client.commit(shardroot.Commit().put(1, "k", "later"))
time.sleep(2)
found = client.get(1, "k")
verdict(found.value == b"later", f"the later commit has seq {later.seq}, and the key holds {found}")
