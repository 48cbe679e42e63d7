"""A commit that a full disk turned down never applies once a later one is saved (clients.md).

A full disk refuses a commit under an identity with no `born`. Its group moves, with no restart,
and the commit is repeated. With `control` the disk gets room, and the group stays.
"""

import sys

from pools import Pool

from rig import call, lines, mount, need, parse, verdict, within

from harness import launch

pool = Pool()
pool.kill(0)
disk = mount("disk", "-t", "tmpfs", "-o", "size=100m", "tmpfs")
pool.dirs[0] = disk / "store"
pool.start(0)
name = pool.form().group_in(0)


def put(key, value, **more):
    request = {"group": name, "ops": [{"op": "put", "key": key, "value": value}], **more}
    return parse(call("apply", *pool.at, stdin=lines([request])).stdout)[0]


launch.call(["dd", "if=/dev/zero", f"of={disk / 'filler'}", "bs=1M"])
need(within(10, lambda: "error" in put("other", "v" * 100_000)), "the disk is not full")
first = put("k", "old" * 50_000, id={"client": "api", "n": 1})
need("disk_full" in first.get("message", ""), f"it is not refused: {first}")
(disk / "filler").unlink()
if "control" not in sys.argv:
    pool.move(name, 1)
need(within(10, lambda: "seq" in put("k", "new")), "no room comes")
repeat = put("k", "old" * 50_000, id={"client": "api", "n": 1})
value = parse(call("get", *pool.at, "--group", name, "k").stdout)[0]["value"][:3]
verdict(value == "new", f"the key is {value}; the repeat gave {repeat}")
