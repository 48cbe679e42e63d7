"""guarantees.md: "On a full disk it still opens, reads and deletes".

A group that has nothing to do with letters fills a lone node's disk. A letter to another group then
waits for room. The node is restarted. The first group must still be dumped and erased. With
`control` there is no restart.
"""

from isolation import isolate

isolate()

import os
import sys

from pools import Pool

from rig import call, lines, mount, need, run, stop, verdict, within

pool = Pool()
pool.kill(1)
pool.dirs[1] = mount("disk", "-t", "tmpfs", "-o", "size=100m", "tmpfs") / "store"
pool.start(1)
pool.form()
bulk = (*pool.at, "--group", pool.group_in(1, "bulk"))
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")


def put(size):
    return [{"op": "put", "key": os.urandom(8).hex(), "value": os.urandom(size).hex()}]


def takes(count, size):
    text = lines({"ops": put(size)} for _ in range(count))
    return '"seq"' in call("apply", *bulk, stdin=text).stdout


def fill():
    need(within(120, lambda: not takes(1000, 10_000) and not takes(3000, 50)), "there is room")


def restart():
    if "control" not in sys.argv:
        stop(pool.children[1])
        pool.start(1)


fill()
restart()  # That may free a little.
fill()
letter = {"group": receiver, "ops": put(50_000)}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": put(1), "send": [letter]}] * 100))
restart()
done = [call(it, *bulk, "--timeout", "15s") for it in ("dump", "erase")]
verdict(
    not any(it.returncode for it in done),
    f"dump and erase exit {[it.returncode for it in done]}: {done[1].stderr} {done[0].stderr}",
)
