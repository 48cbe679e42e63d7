"""Known fault K11. A partition that saves nothing keeps its leader, and so its `born`, on crowded hosts.

A pool gets three empty commits a second, for 40 s. For a few seconds at a time, a host withholds one node's
cores for 100 ms in 250. That moves from node to node. With `control` nothing is withheld.
"""

import itertools
import re
import signal
import sys
import threading
import time

from pools import Pool

from rig import TMP, need, verdict_now
from shardroot import Client, Commit


def withhold() -> None:
    for node in itertools.cycle(range(3)):
        for _ in range(16):
            for it, span in (signal.SIGSTOP, 0.1), (signal.SIGCONT, 0.15):
                pool.children[node].send_signal(it)
                time.sleep(span)


log = TMP / "log"
file = log.open("ab")
pool = Pool(partitions=1, replicas=3, stderr=file.fileno()).form()
client = Client(pool.addrs[:3], partition=0)
time.sleep(5)
before = len(log.read_text())
need("elected term=" in log.read_text(), "the log does not show elections")
if "control" not in sys.argv:
    threading.Thread(target=withhold, daemon=True).start()
end = time.monotonic() + 40
while time.monotonic() < end:
    client.commit(Commit())
    time.sleep(0.3)
news = log.read_text()[before:]
elections, reasons = news.count("elected term="), set(re.findall(r"reason=(.*)", news))
verdict_now(not elections, f"{elections} elections {reasons or ''}")
