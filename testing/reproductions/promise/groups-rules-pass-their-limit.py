"""Beyond 4,096 rules in a partition, or 1 MiB of patterns, a request is invalid (P213).

A group is given 6,000 rules with 1.8 MB. With `control` a plain store is.
"""

import sys

from pools import Pool

import shardroot
from rig import TMP, need, serve, verdict

if "control" in sys.argv:
    owner = shardroot.Client(serve(TMP / "store")[1])
else:
    owner = shardroot.Client(Pool(partitions=1).form().addrs[0]).group("g")
taken = 0
while taken < 6000:
    commit = shardroot.Commit()
    for n in range(taken, taken + 200):
        commit.set_retention(f"{n:0300}", 86400)
    try:
        owner.commit(commit)
    except shardroot.Error as error:
        need(taken and "rules" in str(error), str(error))
        break
    taken += 200
verdict(taken <= 4096, f"{taken} rules of 300 bytes were taken")
