"""The longest waits of several clients in the same failovers, in ms. See journal/clients/crowds.md.

SHARDROOT=NODES PYTHONPATH=testing/reproductions python journal/probes/failover.py CLIENT...
"""

import signal
import sys
import threading
import time

from pools import Pool

import rig

pool = Pool(partitions=1, replicas=3).form()
REQUEST = rig.lines([{"group": "g", "ops": [{"op": "add", "key": "n", "by": 1}]}]).encode()
waits: dict[str, list[float]] = {it: [] for it in sys.argv[1:]}


def load(client: str) -> None:
    child = rig.cleanup.start([client, "apply", *pool.at, "--group=g"], stdin=-1, stdout=-1)
    while True:
        began = time.monotonic()
        child.stdin.write(REQUEST)
        child.stdin.flush()
        if not (answer := child.stdout.readline()):
            return
        assert b'"seq"' in answer, answer
        waits[client].append(time.monotonic() - began)
        time.sleep(0.005)


for client in waits:
    threading.Thread(target=load, args=[client], daemon=True).start()
for sign in [signal.SIGKILL, signal.SIGSTOP] * 5:
    # Until the last fault is forgotten.
    time.sleep(11)
    crew = rig.run("cluster", "status", *pool.at, "--all")[0]["partitions"][0]["nodes"]
    leader = pool.addrs.index(next(it["addr"] for it in crew if it["role"] == "leader"))
    for own in waits.values():
        own.clear()
    pool.children[leader].send_signal(sign)
    time.sleep(2)
    print(sign.name, *(round(1000 * max(it)) for it in waits.values()), flush=True)
    pool.kill(leader)
    pool.start(leader)
rig.verdict_now(True, "")
