"""After a lone receiver's rollback is accepted, its group's dump has the letters that it had, or waits.

The receiver moves from partition 0 to 1, and gets letters from a group of partition 2. Partition 1 goes
back to before the move, so the copy that lingers on 0 is revived. With `control` the receiver was on 1 all along.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, parse, run, system, verdict, within

LETTERS = 500
pool = Pool(partitions=3).form("1h")
sender, receiver = pool.group_in(2), pool.group_in(int("control" in sys.argv))
group = *pool.at, "--group", receiver
run("put", *group, "k", "v")
pool.kill(1)
system("cp", "-a", pool.dirs[1], TMP / "old")
pool.start(1)
if "control" not in sys.argv:
    pool.move(receiver, 1)
letter = {"group": receiver, "ops": [{"op": "add", "key": "n", "by": 1}]}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}] * LETTERS))


def has_letters() -> bool:
    return run("get", *group, "n")[0]["value"] == str(LETTERS)


need(within(90, has_letters), "the letter did not arrive")
time.sleep(2)
pool.kill(1)
shutil.rmtree(pool.dirs[1])
(TMP / "old").rename(pool.dirs[1])
need(pool.start_lone(1), "the old disk was not noticed")
dumps = []
need(within(90, lambda: dumps.append(call("dump", *group)) or not dumps[-1].returncode), "no dump")
began, keys = time.monotonic(), {it["key"]: it["value"] for it in parse(dumps[-1].stdout)[1:]}
need(within(60, has_letters), "the letter did not come again")
late = time.monotonic() - began
verdict(
    keys.get("n") == str(LETTERS), f"the dump exited 0 with {keys}, and all came {late:.1f} s later"
)
