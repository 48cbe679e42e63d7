"""After a forced recovery old nodes get errors (P71), and saved commits stay (P1).

Two machines are down, and the third is forced on. It then dies, and one of the two is mended. That is
forced on, and both others are replaced. Now the first survivor boots. It must not take the partition back.
The second machine's clock is an hour slow during its recovery, so that the first has the higher era.
With `control` the first survivor stays off.
With `paused` it was suspended, and not off.
With `unreplaced` no node is replaced.
With `forced-again` the operator answers a stop with a third recovery, and does what that says.
"""

import signal
import sys
import time

from rig import TMP, Cluster, call, need, run, spawn, verdict, within

from harness.clock import Clock

FIRST, SECOND, DEAD, NEW = 0, 1, 2, (3, 4)
is_paused = "paused" in sys.argv
clock = Clock(TMP, -3600)


def force(node: int) -> int:
    addr = addrs[node]
    words = (
        "cluster",
        "force-recover",
        "--partition",
        0,
        "--accept-data-loss",
        "--addr",
        addr,
    )
    need(within(30, lambda: call(*words).returncode == 0, 0.5), "no recovery")
    return int(run("status", "--dir", dirs[node])[0]["epoch"])


for attempt in range(12):
    dirs = [TMP / f"n{attempt}-{n}" for n in range(5)]
    cluster = Cluster("--memory", "16MiB", spares=2, dirs=dirs).form()
    addrs = cluster.addrs
    run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
    time.sleep(0.5)
    cluster.kill(SECOND)
    cluster.kill(DEAD)
    earlier = force(FIRST)
    cluster.children[FIRST].send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
    where = "--cluster", TMP.name, "--dir", dirs[SECOND], "--listen", addrs[SECOND]
    cluster.children[SECOND] = spawn("serve", *where, *cluster.flags, wrap=clock.wrap)
    if earlier > force(SECOND):
        break
    for n in (FIRST, SECOND, *NEW):
        cluster.kill(n)
else:
    need(False, "the first recovery never drew the higher era")

if "stays-slow" not in sys.argv:
    clock.shift(0)
at = ("--addr", ",".join(addrs[n] for n in (SECOND, *NEW)))
if "unreplaced" not in sys.argv:
    for old, new in zip((FIRST, DEAD), NEW, strict=True):
        run("cluster", "replace", addrs[old], addrs[new], "--addr", addrs[SECOND])
    need(
        within(30, lambda: call("cluster", "status", *at, "--check").returncode == 0),
        "not healthy",
    )
run("put", *at, "--shard", 0, "later", "confirmed")

if is_paused:
    cluster.children[FIRST].send_signal(signal.SIGCONT)
elif "control" not in sys.argv:
    cluster.start(FIRST)
answers = []


def fails() -> bool:
    answers.append(call("get", *at, "--shard", 0, "later", "--timeout", "8s"))
    return "confirmed" not in answers[-1].stdout


broke = within(35, fails, 0.5)
if broke:
    time.sleep(10)
    broke = fails()
if broke and "forced-again" in sys.argv:
    again = "cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at
    done = call(*again)
    if "different forced recoveries" in done.stderr:
        need(all(addrs[n] in done.stderr for n in (FIRST, SECOND, *NEW)), done.stderr)
        print(done.stderr)
        cluster.kill(FIRST)
        done = call(*again)
    need(not done.returncode, done.stderr)
    broke = not within(20, lambda: not fails(), 0.5)
worst = next((it for it in answers if '"value":null' in it.stdout), answers[-1])
verdict(not broke, f"a new client of the three members reads: {worst.stdout or worst.stderr}")
