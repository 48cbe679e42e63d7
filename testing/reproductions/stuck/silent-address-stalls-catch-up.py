"""A restart costs only time, also if the node's address is silent for a while.

A follower comes back under its name at a new IP address, as a pod does. Its old one is silent, and
the name gives that for 3 s more. It must be back in the partition within 30 s of being reachable.
With `reboot` it keeps its address, which is silent for 75 s. With `power` it falls silent before it
ends, so that its connections are not closed. With `control` no address is silent.
"""

import sys
import time
from subprocess import DEVNULL

from named import CONTROL, NamedPool, silence

from rig import spawn, stop, verdict, within

pool = NamedPool(partitions=1).start().form()
spawn("bench", *pool.at, "--groups", 10, "--rate", 200, "--duration", "300s", stdout=DEVNULL)
time.sleep(2)
follower = (pool.leader(0) + 1) % 3
silent = [] if CONTROL else [pool.ips[follower]]
if "power" in sys.argv:
    silence(*silent)
    pool.kill(follower)
else:
    stop(pool.children[follower])
    silence(*silent)

if "reboot" in sys.argv:
    time.sleep(75)
    silence()
    pool.start(follower)
else:
    pool.ips[follower] = "127.0.1.99"
    pool.start(follower)
    time.sleep(3)
    pool.publish()
began = time.monotonic()
is_back = within(30, pool.healthy, 0.2)
took = time.monotonic() - began
verdict(is_back, f"it is {'back' if is_back else 'still not back'} after {took:.0f} s")
