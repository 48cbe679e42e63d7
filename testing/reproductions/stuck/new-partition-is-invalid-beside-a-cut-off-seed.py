""" "You need not restart or reconfigure a client when nodes are replaced or groups move" (Q143, Q70, Q51).

A client was given one lone node's address, and uses a group of another partition. That lone node is cut off from the other
nodes, but not from the client. A partition is added, and the group moves there. The client reaches both the group's old
and new partitions, so its commits and its mirror must go on. With `control` nothing is cut off.
"""

from isolation import isolate

isolate(network=True)

import sys
import threading
import time

import pools

from rig import TMP, await_listening, free_addrs, run, spawn, system, verdict
from shardroot import Client, Commit, Error

SEED, OTHERS = 61000, 61001  # Group ids, which mark packets.
system("ip", "link", "set", "lo", "up")
gids = iter([OTHERS, OTHERS, SEED, OTHERS, OTHERS, OTHERS])
pools.spawn = lambda *args, **more: spawn(*args, **more, group=next(gids))
pool, (new,) = pools.Pool(partitions=3).form(), free_addrs(1)
spawn("serve", "--cluster", pool.name, "--dir", TMP / "new", "--listen", new, group=OTHERS)
await_listening(new)
name, seed, ended = pool.group_in(1), pool.addrs[2], []
group = Client(seed).group(name)


def mirror():
    try:
        for _ in group.mirror():
            pass
    except Error as error:
        ended.append(error)


def commit():
    try:
        group.commit(Commit().add("", "n", 1))
    except Error as error:
        return error


commit()
threading.Thread(target=mirror, daemon=True).start()
time.sleep(1)
if "control" not in sys.argv:
    port = seed.split(":")[1]
    rules = (
        f"meta skgid {SEED} tcp sport != {port} drop; meta skgid {OTHERS} tcp dport {port} drop;"
    )
    system("nft", f"table ip cut {{ chain o {{ type filter hook output priority 0; {rules} }}; }}")
at, wrap = ("--addr", pool.addrs[1]), ("setpriv", "--regid", OTHERS, "--clear-groups")
run("cluster", "add-partition", "--groups", f"z0={new}", *at, wrap=wrap)
run("cluster", "move", "--group", name, "--to", 3, *at, wrap=wrap)
began, errors, count = time.monotonic(), [], 0
while (spent := time.monotonic() - began) < 40:
    count += 1
    if error := commit():
        errors.append((round(spent), error))
    time.sleep(0.2)
mirrored = "has ended" if ended else "goes on"
verdict(
    not errors and not ended,
    f"in 40 s {len(errors)} of {count} commits fail, and the mirror {mirrored}. The last: {errors[-1:]}",
)
