"""The source of a cancelled move serves its groups again.

The target cannot reach the source just after the seal, and the move is cancelled. With `control`
the source cannot reach the target either, so it never sees the move still copying.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from pools import Caller, Pool

from rig import need, run, spawn, system, verdict, within

system("ip", "link", "set", "lo", "up")
pool = Pool()
pool.kill(0, 1)
for n in (0, 1):
    where = ("--cluster", pool.name, "--dir", pool.dirs[n], "--listen", pool.addrs[n])
    spawn("serve", *where, "--fsync-delay", "300ms" if n == 0 else "0ms", group=61000 + n)
group = (*pool.at, "--group", pool.form().group_in(0))
caller, put = Caller(*group), {"ops": [{"op": "put", "key": "k", "value": "v"}]}
need("seq" in caller.ask(put), "nothing is saved")


def states(partition):
    return {it["state"] for it in run("ranges", *pool.at, "--partition", partition)}


def written():
    return sum(len(it.read_bytes().rstrip(b"\0")) for it in pool.dirs[0].glob("commits/*"))


# The seal is the source's next record, and its sync takes 300 ms.
while within(2, lambda before=written(): written() > before):  # noqa: B008
    pass
before, ports = written(), [it.split(":")[1] for it in pool.addrs]
spawn("cluster", "move", *group, "--to", 1)
need(within(20, lambda: written() > before, 0.005), "no seal is written")
# Only the target's calls are dropped, so the source can ask it how the move stands.
ends = (0, 1) if "control" in sys.argv else (1,)
drops = "".join(f"meta skgid {61000 + n} tcp dport {ports[1 - n]} drop;" for n in ends)
system("nft", f"table ip cut {{ chain o {{ type filter hook output priority 0; {drops} }}; }}")
need(within(5, lambda: "sealed" in states(0)) and "incoming" in states(1), "the cut was ill timed")
time.sleep(2)
run("cluster", "move", *group, "--to", 1, "--cancel")
system("nft", "delete table ip cut")
thaws = within(30, lambda: "sealed" not in states(0), 0.5)
verdict(thaws, f"after the cancel and the cut, the source has {states(0)}, the target {states(1)}")
