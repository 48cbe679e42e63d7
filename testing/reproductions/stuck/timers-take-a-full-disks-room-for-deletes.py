"""A disk is full, and a caller goes on setting timers. A delete must still work.
With `control` it goes on with puts.
"""

import os
import sys

from pools import Pool

from rig import call, lines, mount, need, verdict, within

pool = Pool(partitions=1)
pool.kill(0)
pool.dirs[0] = mount("disk", "-t", "tmpfs", "-o", "size=100m", "tmpfs") / "store"
pool.start(0)
group = (*pool.form().at, "--group", "acme")


def takes(count: int, size: int, op: dict[str, str]) -> bool:
    ops = (op | {"key": f"m/{os.urandom(size).hex()}"} for _ in range(count))
    return '"seq"' in call("apply", *group, stdin=lines({"ops": [it]} for it in ops)).stdout


put, timer = {"op": "put", "value": "v"}, {"op": "delete", "after": "30d"}
is_full = within(120, lambda: not takes(3000, 1500, put) and not takes(3000, 8, put))
need(is_full, "the disk does not fill")
later = put if "control" in sys.argv else timer
within(30, lambda: not takes(1000, 1500, later) and not takes(1000, 8, later))
all_keys = lines([{"ops": [{"op": "delete_range", "prefix": "m/"}]}])
done = call("apply", *group, stdin=all_keys)
has_room = not done.returncode and within(30, lambda: takes(1, 1500, put), 0.5)
verdict(
    has_room,
    f"the delete gives {done.stdout[:150]}, and room {'is' if has_room else 'is not'} back",
)
