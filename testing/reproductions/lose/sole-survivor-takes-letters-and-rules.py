"""A sole survivor commits only once a second node has caught up (failures.md).

Partition 1 was forced to recover on one node. A letter is sent to one of its groups, and it is given
a rule for the whole pool. Both must wait, and the letter must come once a second node votes.
With `control` that node is started first.
"""

import shutil
import sys

from pools import Pool

from rig import call, lines, need, run, verdict, within

pool = Pool(replicas=3).form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
need(pool.locate("any") == 1, "clients give rules to another partition")
own = "--addr", pool.addrs[3]
pool.kill(4, 5)
off = f"--off={','.join(pool.addrs[4:6])}"
force = "cluster", "force-recover", "--partition", 1, *own, "--accept-data-loss", off
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")


def has_come() -> bool:
    return run("get", *pool.at, "--group", receiver, "k")[0]["value"] == "v"


def add_a_copy() -> None:
    shutil.rmtree(pool.dirs[4])
    pool.start(4)
    run("put", *pool.at, "--group", receiver, "--timeout", "60s", "other", "v")


if has_two := "control" in sys.argv:
    add_a_copy()
letter = {"group": receiver, "ops": [{"op": "put", "lane": "", "key": "k", "value": "v"}]}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}]))
came = within(10, has_come, 0.5)
rule = "--groups", "--keys", "t/", "--after", "1h", "--timeout", "5s"
is_set = not call("retention", "set", *own, *rule).returncode
if not has_two:
    add_a_copy()
verdict(
    came == is_set == has_two and within(60, has_come, 0.5),
    f"it had a second copy: {has_two}; the letter came: {came}; the rule was set: {is_set}",
)
