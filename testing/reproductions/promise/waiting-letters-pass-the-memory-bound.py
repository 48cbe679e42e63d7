"""A node stays within `--memory` plus 128 MiB (P58), also while it delivers letters within their limit
(P114). One group sends a letter of 1 MB to each of 300 others, one commit at a time, while the other
partition is down for a moment. With `control` it stays up.
"""

import os
import sys

from pools import Pool

import shardroot
from rig import need, peak_mib, verdict, within

pool = Pool().form()
client = shardroot.Client(pool.addrs[0])
sender = client.group(pool.group_in(0))
names = (f"r{n}" for n in range(2000))
receivers = [next(it for it in names if pool.locate(it) == 1) for _ in range(300)]
if "control" not in sys.argv:
    pool.kill(1)
for name in receivers:
    sender.commit(shardroot.Commit().send(name, shardroot.Commit().put("", "k", os.urandom(10**6))))
if "control" not in sys.argv:
    pool.start(1)
for name in receivers:
    need(within(60, lambda name=name: client.group(name).get("", "k")), "a letter did not come")
peaks = [peak_mib(pool.children[n]) for n in (0, 1)]
verdict(max(peaks) <= 32 + 128, f"the sender's and receiver's nodes peaked at {peaks} MiB of 160")
