"""A partition whose disks all lack commits that were saved seconds before serves nothing, until an
operator gives those up. Its clients then hear of a new epoch, and the lost disks never serve again.

The partition is plain, and has one node. With `three` it has three, which all go back. With `late` the
catalogue is paused while those start. With `control` no disk goes back, and nothing may wait or write.
"""

import shutil
import signal
import sys
import time

from pools import Caller, Pool

from rig import TMP, accept_old_disks, call, need, parse, put, run, verdict, within

pool = Pool(partitions=1, replicas=3 if "three" in sys.argv else 1)
nodes, catalogue = pool.nodes(0), range(pool.replicas, pool.replicas + 3)
run("cluster", "init", pool.topology)


def value():
    found = parse(call("get", *pool.at, "--shard", 1, "k", "--timeout", "3s").stdout)
    return found[0].get("value") if found else None


def swap_disks():
    pool.kill(*nodes)
    for n in nodes:
        pool.dirs[n].rename(TMP / "aside")
        (TMP / f"other{n}").rename(pool.dirs[n])
        (TMP / "aside").rename(TMP / f"other{n}")


def tell(which, word):
    for n in which:
        pool.children[n].send_signal(word)


def log_bytes(n):
    return [it.read_bytes() for it in sorted(pool.dirs[n].glob("commits/*"))]


def noted():
    return run("status", "--addr", pool.addrs[-1], "--partition", "catalogue")[0]["seq"]


run("put", *pool.at, "--shard", 1, "k", "old")
tell(nodes, signal.SIGSTOP)
for n in nodes:
    shutil.copytree(pool.dirs[n], TMP / f"other{n}")
tell(nodes, signal.SIGCONT)
time.sleep(3)
before, client = noted(), Caller(*pool.at)
need("seq" in client.ask({"ops": [put(1, "k", "new")]}), "nothing is saved")
within(10, lambda: noted() > before)
if "control" in sys.argv:
    before = noted()
    time.sleep(12)
    is_idle = noted() == before
    pool.kill(*nodes)
    pool.start(*nodes)
    has_waited = accept_old_disks(pool.addrs[0], 0)
    verdict(is_idle and not has_waited and value() == "new", f"idle {is_idle}, waited {has_waited}")

client.child.send_signal(signal.SIGSTOP)
swap_disks()
if "late" in sys.argv:
    tell(catalogue, signal.SIGSTOP)
    pool.start(*nodes)
    need(within(60, lambda: value() == "old"), "it needs the catalogue to start")
    tell(catalogue, signal.SIGCONT)
    within(15, lambda: value() is None)
else:
    pool.start(*nodes)
if early := value() or value():
    verdict(False, f"it serves {early!r}")
time.sleep(2)
before = [log_bytes(n) for n in nodes]
time.sleep(3)
if before != [log_bytes(n) for n in nodes]:
    verdict(False, "it goes on writing while it waits")
need(call("cluster", "force-recover", "--partition", 0, *pool.at).returncode, "no word is needed")
need(accept_old_disks(pool.addrs[0], 0), "it does not say how to go on")
need("seq" in Caller(*pool.at).ask({"ops": [put(1, "other", "v")]}), "it takes no commit")
client.child.send_signal(signal.SIGCONT)
accepted, told = value(), client.ask({"ops": [put(1, "k", "blind")]})
time.sleep(3)
swap_disks()
pool.start(*nodes)
late = value() or value()
verdict(
    (accepted, late) == ("old", None) and "seq" not in told,
    f"it went on with {accepted!r}, the lost disks serve {late!r}, and a client heard {told}",
)
