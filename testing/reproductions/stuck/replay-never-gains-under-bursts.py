"""A follower that replays history should gain on its leader "under any load that the follower can
take".

With --fetch-rate 8MiB it should gain 0.5 to 2 MiB a second. It is paused for 2 s under 6 MB/s of
writes, which come as 3 MB twice a second. In the control the same writes come evenly. With
`default` the bursts stay, and the rate is the default one.
"""

import os
import random
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress

from rig import Cluster, call, lines, parse, put, spawn, verdict

EACH_SECOND = 384  # commits of 16 kB
BURST = 2 if "control" in sys.argv else EACH_SECOND // 2
rate = () if "default" in sys.argv else ("--fetch-rate", "8MiB")
cluster = Cluster("--memory", "16MiB", "--history", "1GiB", *rate).form()
writer = spawn("apply", "--addr", cluster.addr, stdin=subprocess.PIPE)
text = [
    lines([{"ops": [put(n % 8, f"k{n}", os.urandom(8000).hex())]}]).encode() for n in range(200)
]


def load():
    due = time.monotonic()
    with suppress(OSError):
        while True:
            writer.stdin.write(b"".join(random.choices(text, k=BURST)))
            writer.stdin.flush()
            due += BURST / EACH_SECOND
            time.sleep(max(0, due - time.monotonic()))


def lag():
    status = parse(call("cluster", "status", "--addr", cluster.addr).stdout)[0]
    seqs = [node.get("seq", 0) for node in status["partitions"][0]["nodes"]]
    return max(seqs) - min(seqs)


threading.Thread(target=load, daemon=True).start()
time.sleep(2)
follower = cluster.children[(cluster.leader() + 1) % 3]
follower.send_signal(signal.SIGSTOP)
time.sleep(2)
follower.send_signal(signal.SIGCONT)
lags = []
while len(lags) < 15 and not (lags and lags[-1] < 50):
    time.sleep(2)
    lags.append(lag())
verdict(lags[-1] < 50, f"commits behind, every 2 s: {lags}; {cluster.problems()}")
