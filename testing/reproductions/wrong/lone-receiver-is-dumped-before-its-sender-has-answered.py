"""A lone receiver on an old disk serves again, but is dumped only once its sender has answered it.

Only the operator and the catalogue reach both, so the revival ends and the letter cannot come. It needs root, a
network namespace of its own, and nft.
"""

import os
import shutil

from pools import Pool

from rig import TMP, call, lines, need, parse, run, system, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(0), pool.group_in(1)
group = *pool.at, "--group", receiver
run("put", *group, "k", "v")
pool.kill(1)
system("cp", "-a", pool.dirs[1], TMP / "old")
pool.start(1)
letter = {"group": receiver, "ops": [{"op": "add", "key": "n", "by": 1}]}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}]))
has_come = within(90, lambda: not call("dump", *pool.at, "--group", sender).returncode)
need(has_come, "the letter did not arrive")
pool.kill(0, 1)
shutil.rmtree(pool.dirs[1])
(TMP / "old").rename(pool.dirs[1])

# Each of the two runs under a group of its own, by which its calls to the other are told.
system("nft", "add table ip apart; add chain ip apart out { type filter hook output priority 0; }")
for node in (0, 1):
    port = pool.addrs[1 - node].split(":")[1]
    system("nft", f"add rule ip apart out meta skgid {4000 + node} tcp dport {port} reject")
os.setgid(4000)
pool.start(0)
os.setgid(4001)
need(pool.start_lone(1), "the old disk was not noticed")
os.setgid(0)
reconcile = "cluster", "reconcile", *pool.at
need(within(90, lambda: not call(*reconcile).returncode), "it is not revived")


def dump(*flags: str) -> tuple[list[str], str]:
    done = call("dump", *group, "--timeout=3s", *flags)
    return [it["key"] for it in parse(done.stdout)[1:]], done.stderr


need(within(90, lambda: dump("--without-letters")[0] == ["k"]), "it does not serve its old keys")
dumps = []
is_told = within(
    60, lambda: dumps.append(dump()) or dumps[-1][0] or "--without-letters" in dumps[-1][1]
)
if not is_told or dumps[-1][0]:
    verdict(False, f"while its letter cannot come, a dump gives {dumps[-1]}")
system("nft", "delete table ip apart")
within(90, lambda: dumps.append(dump()) or dumps[-1][0])
keys = dumps[-1][0]
verdict(keys == ["k", "n"], f"a dump named the letters, and later had {keys}")
