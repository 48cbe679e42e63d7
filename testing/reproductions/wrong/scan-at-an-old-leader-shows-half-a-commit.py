"""Known fault K58. "One `scan`, `read` or `dump` sees one moment, however long it is" (clients.md), and
two releases "may run side by side for as long as you like" (upgrading.md).

SHARDROOT_PREVIOUS names the last release, which the leader still runs. Each commit gives a lane's first and last key
one value. This release's client scans the lane's 4 MB. It may fail. With `control` the leader is upgraded.
"""

import os
import sys
import threading

from pools import Pool

import rig
from rig import need, verdict
from shardroot import Client, Commit, Error, Scan

if "control" not in sys.argv:
    rig.use_previous_release()
pool = Pool(partitions=1).form()
acme, reader = (Client(pool.at[1]).group("acme") for _ in "ab")
for n in range(40):
    acme.commit(Commit().put("c/9", f"m/{n:02}", os.urandom(100_000)))
ended, count = threading.Event(), 0


def write() -> None:
    global count
    count += 1
    acme.commit(Commit().put("c/9", "a", str(count)).put("c/9", "z", str(count)))


def keep_writing() -> None:
    while not ended.is_set():
        write()


write()
(writer := threading.Thread(target=keep_writing, daemon=True)).start()
torn = []
for _ in range(100):
    try:
        page = reader.scan(Scan.prefix("c/9", "", limit=1000))
    except Error as error:
        print(repr(error))
        continue
    first, last = page.entries[0], page.entries[-1]
    torn += [(first.value, last.value)] * (last.key == b"z" and first.value != last.value)
ended.set()
writer.join()
need(count > 20, "too few commits ran beside the scans")
verdict(
    not torn, f"{len(torn)} of 100 scans had one commit's first key and another's last: {torn[:2]}"
)
