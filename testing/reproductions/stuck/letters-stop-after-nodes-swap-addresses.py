"""A letter "waits while its receiver is down or full", and restarts cost only time.

A partition restarts, and another node takes over one of its IP addresses, four seconds before the
names follow. Once the pool is healthy, a letter to that partition must arrive. With `control` the
names are right at once.
"""

import time

from named import CONTROL, NamedPool

from rig import need, verdict, within

pool = NamedPool().start().form()
sender, receiver = pool.group_in(0), pool.group_in(1)
pool.send(sender, receiver, "before")
need(within(20, lambda: pool.has(receiver, "before")), "no letter arrived before the restarts")

moved, other, courier = 3, 8, pool.leader(0)  # One of partition 1, and one of the catalogue.
pool.kill(3, 4, 5, other)
pool.swap(moved, other)
if CONTROL:
    pool.publish()
pool.start(other)
pool.send(sender, receiver, "meanwhile")
time.sleep(4)
pool.publish()
pool.start(3, 4, 5).heal()

pool.lead(moved)
need(pool.leader(0) == courier, "the sender's partition changed its leader")
pool.send(sender, receiver, "after")
arrived = within(30, lambda: pool.has(receiver, "after"), 0.5)
need(pool.healthy(), "the pool is not healthy")
verdict(
    arrived, f"in a healthy pool, a letter {'arrived' if arrived else 'did not arrive in 30 s'}"
)
