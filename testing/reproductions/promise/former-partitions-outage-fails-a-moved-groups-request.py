"""Partitions share nothing on the data path (P72), and a client follows its group (P102, P118).

A client uses a group, which then moves. The partition that it has left dies. The client's next commit
must be saved, since the group's partition is healthy. With `control` the former partition lives.
"""

import sys
import time

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Error

pool = Pool().form()
name, commit = pool.group_in(1), Commit().add("lane", "n", 1)
group = Client(pool.at[1], timeout=15).group(name)
group.commit(commit)
pool.move(name, 0)
if "control" not in sys.argv:
    pool.kill(1)
time.sleep(5)
began = time.monotonic()
try:
    answer: object = group.commit(commit).seq
except Error as error:
    answer = error
verdict(isinstance(answer, int), f"after {time.monotonic() - began:.0f} s it gave {answer!r}")
