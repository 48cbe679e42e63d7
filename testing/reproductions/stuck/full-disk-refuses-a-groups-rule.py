"""A group fills its disk, and is given a rule to make room, as the manual advises.
With `control` the rule is for all groups.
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


def takes(count, size):
    puts = (
        {"op": "put", "key": f"m/{os.urandom(8).hex()}", "value": os.urandom(size).hex()}
        for _ in range(count)
    )
    return '"seq"' in call("apply", *group, stdin=lines({"ops": [it]} for it in puts)).stdout


need(within(120, lambda: not takes(1000, 10_000) and not takes(3000, 50)), "the disk does not fill")
whose = (*pool.at, "--groups") if "control" in sys.argv else group
done = call("retention", "set", *whose, "--keys", "m/", "--after", "1s")
has_room = not done.returncode and within(30, lambda: takes(1, 10_000), 0.5)
verdict(has_room, f"the rule exits {done.returncode}: {done.stderr}")
