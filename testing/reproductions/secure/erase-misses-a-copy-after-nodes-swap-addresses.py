"""`erase`, and a wait for the history, leave a value in no file, also in its group's former partition.

A follower and a node of the catalogue restart on each other's IP address, and the names follow some
seconds later. The follower's leader calls it in between. Then a group moves off that partition, and
is erased. With `control` the names are right at once.
"""

import time
from contextlib import suppress

from named import CONTROL, NamedPool

from rig import TMP, call, need, run, verdict, within

SECRET = "a value that must not stay"
pool = NamedPool("--history", "2s").start().form()
group, neighbour = pool.group_in(0), pool.group_in(1)
run("put", *pool.at, "--group", group, "--lane", "l", "k", SECRET)


def holders():
    found = set()
    for path in TMP.glob("n?/**/*"):
        with suppress(OSError):
            if SECRET.encode() in path.read_bytes():
                found.add(str(path.relative_to(TMP)))
    return sorted(found)


def is_gone():
    pool.send(stays, stays, str(time.time()))  # History expires only as commits come.
    return not holders()


pool.send(neighbour, group, "k")
need(within(20, lambda: pool.has(group, "k")), "the letter did not arrive")
leader = pool.leader(0)
follower, other = (leader + 1) % 3, 8
need(within(10, lambda: f"n{follower}/" in "".join(holders())), "no file shows the value")
pool.kill(follower, other)
pool.swap(follower, other)
if CONTROL:
    pool.publish()
pool.start(follower, other)
call("compact", *pool.at, "--group", neighbour, "--purge")  # The leader must ask its replicas.
time.sleep(6)
pool.publish()
pool.heal()
run("cluster", "move", *pool.at, "--group", group, "--to", 1)
stays = pool.group_in(0)
within(40, lambda: all(it["state"] == "owned" for it in run("ranges", *pool.at)), 0.5)
if (erase := call("erase", *pool.at, "--group", group)).returncode:
    verdict(False, f"erase fails in a healthy pool: {erase.stderr}")
within(
    40, lambda: run("put", *pool.at, "--group", neighbour, "--lane", "l", "k", "v") and is_gone(), 1
)
need(pool.leader(0) == leader, "the partition changed its leader")
verdict(not holders(), f"erase exits 0, and the value is then in {holders()}")
