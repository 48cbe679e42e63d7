"""Timers "count on through an outage", and no read shows a key 100 ms after its deadline (timers.md).

A message has 7 s to live. Its partition loses its majority for 3 s, while one other commit is under way.
No machine boots, no clock is stepped, and all is well again 3 s before the deadline. By default both
followers are paused. With `blip` the nodes only cannot reach each other, which shows it in every second
round or so. With `dead` the leader falls silent before the outage ends. With `control` there is the same outage, and no commit in it.
"""

import os
import signal
import sys
import threading
import time

from isolation import isolate

isolate(network=True)

from pools import Pool

from rig import call, need, run, system, verdict_now, within
from shardroot import Client, Commit

LIFE, OUTAGE, now = 7, 3, time.monotonic
system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=1, replicas=3).form()
os.setgid(4242)  # Tells clients' packets from the nodes'.
group, lates = Client(pool.at[1]).group("g"), []


def outage(begins: bool) -> None:
    if "blip" not in sys.argv:
        for it in followers:
            it.send_signal(signal.SIGSTOP if begins else signal.SIGCONT)
    elif begins:
        ports = ",".join(it.split(":")[1] for it in pool.addrs[:3])
        rule = f"meta skgid 0 tcp dport {{ {ports} }} drop"
        system(
            "nft", f"table ip b {{ chain o {{ type filter hook output priority 0; {rule}; }}; }}"
        )
    else:
        system("nft", "delete table ip b")


while len(lates) < (3 if "control" in sys.argv else 8) and max(lates, default=0) < 1:

    def is_well():
        return call("cluster", "status", *pool.at, "--check").returncode == 0

    need(within(30, is_well), "the pool is not healthy")
    time.sleep(1)
    nodes = run("cluster", "status", *pool.at)[0]["partitions"][0]["nodes"]
    followers = [
        pool.children[pool.addrs.index(it["addr"])] for it in nodes if it["role"] != "leader"
    ]
    key = f"secret/{len(lates)}"
    group.commit(Commit().put("c/9", key, "the code is 4711", expire_after=LIFE))
    deadline = now() + LIFE  # At the latest.
    time.sleep(0.3)
    outage(True)
    if "control" not in sys.argv:
        threading.Thread(target=group.commit, args=[Commit().put("c/1", "other", "v")]).start()
    time.sleep(OUTAGE)
    if "dead" in sys.argv:
        [leader] = (n for n in range(3) if pool.children[n] not in followers)
        pool.children[leader].send_signal(signal.SIGSTOP)
    outage(False)
    shown = deadline
    while (began := now()) and group.get("c/9", key):
        shown = began
        time.sleep(0.01)
    lates.append(round(shown - deadline, 2))
    if "dead" in sys.argv:
        pool.children[leader].send_signal(signal.SIGCONT)
verdict_now(
    max(lates) < 1, f"linearizable reads showed the key so many seconds after its deadline: {lates}"
)
