"""Of two recoveries that never met, neither may answer without the other's commits (P1, P71).

Two machines are down, and the third is forced on. It then dies, and one of the two is mended. That is
forced on, and both others are replaced. Now the first survivor boots. Both sides must stop, and the one
command that they name must bring the second back, while the first still runs.
The second machine's clock is an hour slow during its recovery, and the first has the higher era.
With `control` the first survivor stays off, and nothing may stop.
With `paused` it was suspended, and not off.
With `unreplaced` no node is replaced.
With `either` the eras are in the order that they were drawn.
With `catalogue` the cluster has one, which is down from before the first recovery.
With `forced-again` the operator answers the stop with a plain recovery, and stops the other side.
"""

import signal
import sys
import time

from disputes import expect_stop, keep

from rig import TMP, Cluster, call, free_addrs, kill, need, run, spawn, verdict, within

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
    if "catalogue" in sys.argv:
        seats = dict(zip("xyz", free_addrs(3), strict=True))
        catalogue = [
            spawn("serve", "--cluster", TMP.name, "--dir", TMP / f"{attempt}{zone}", "--listen", it)
            for zone, it in seats.items()
        ]
        run("cluster", "add-catalogue", *map("=".join, seats.items()), "--addr", cluster.addr)
        time.sleep(1)
        for child in catalogue:
            kill(child)
    time.sleep(0.5)
    cluster.kill(SECOND)
    cluster.kill(DEAD)
    earlier = force(FIRST)
    run("put", "--addr", addrs[FIRST], "--shard", 0, "earlier", "confirmed")
    cluster.children[FIRST].send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
    where = "--cluster", TMP.name, "--dir", dirs[SECOND], "--listen", addrs[SECOND]
    cluster.children[SECOND] = spawn("serve", *where, *cluster.flags, wrap=clock.wrap)
    if earlier > force(SECOND) or "either" in sys.argv:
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
if "control" not in sys.argv:
    for node in FIRST, SECOND:
        expect_stop(addrs[node])
        answers.append(call("get", "--addr", addrs[node], "--shard", 0, "later", "--timeout", "2s"))
    if "forced-again" in sys.argv:
        again = "cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at
        refusal = call(*again).stderr
        need(all(addrs[n] in refusal for n in (FIRST, SECOND, *NEW)), refusal)
        cluster.kill(FIRST)
        time.sleep(1)
        run(*again)
    else:
        keep(addrs[SECOND])
    # Gossip must not bring the dispute back.
    broke = not within(20, lambda: not fails(), 0.5) or within(20, fails, 0.5)
worst = next((it for it in answers if '"value":null' in it.stdout), answers[-1])
verdict(
    not broke and '"value":null' not in worst.stdout,
    f"a new client of the three members reads: {worst.stdout or worst.stderr}",
)
