"""Known fault K46. A commit that has been confirmed must stay (guarantees.md).

The catalogue is up throughout. A survivor is forced on with `--one-copy`, and its machine is then
suspended. A mended node is forced on, and names it as off, as it then is. Both others are replaced. The
machine wakes, and for 10 s reaches no other node. A client beside it commits. If that gets a receipt,
the partition must have the commit. With `control` it reaches them at once.
"""

from isolation import isolate

isolate(network=True)

import signal
import sys
import time

from rig import (
    TMP,
    Cluster,
    call,
    kill,
    need,
    parse,
    run,
    settle_doubts,
    spawn,
    system,
    verdict,
    within,
)

FIRST, SECOND, DEAD, NEW, GID = 0, 1, 2, (3, 4), 61000
FORCE = "cluster", "force-recover", "--partition=0", "--accept-data-loss"
system("ip", "link", "set", "lo", "up")
cluster = Cluster("--memory", "16MiB", spares=2)
addrs = cluster.addrs
at = "--addr", ",".join(addrs[n] for n in (SECOND, *NEW))


def force(node: int) -> None:
    off = ",".join(addrs[n] for n in range(3) if n != node)
    words = *FORCE, "--one-copy", f"--off={off}", "--addr", addrs[node]
    need(within(60, lambda: not call(*words).returncode, 0.5), "no recovery")


def cut() -> None:
    """Resets its connections, but for those that commands of another group make from now on."""
    port, reset = addrs[FIRST].split(":")[1], "reject with tcp reset"
    rules = f"ct state new meta skgid {GID + 1} tcp dport {port} ct mark set 1; ct mark 1 accept;"
    rules += (
        f"meta skgid {{ {GID}, {GID + 1} }} meta l4proto tcp {reset}; tcp dport {port} {reset};"
    )
    system(
        "nft", f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"
    )


kill(cluster.children[FIRST])
where = "--cluster", TMP.name, "--dir", TMP / "first", "--listen", addrs[FIRST]
first = spawn("serve", *where, *cluster.flags, group=GID)
cluster.form()
settle_doubts(cluster.addr)
run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
time.sleep(1.5)
cluster.kill(SECOND)
cluster.kill(DEAD)
force(FIRST)
run("put", "--addr", addrs[FIRST], "--shard", 0, "early", "v")
time.sleep(2)
first.send_signal(signal.SIGSTOP)
cut()
cluster.start(SECOND)
force(SECOND)
for old, new in zip((FIRST, DEAD), NEW, strict=True):
    run("cluster", "replace", addrs[old], addrs[new], "--addr", addrs[SECOND])
need(within(60, lambda: not call("cluster", "status", *at, "--check").returncode), "not healthy")
run("put", *at, "--shard", 0, "second", "v")

if "control" in sys.argv:
    system("nft", "flush table ip cut")
first.send_signal(signal.SIGCONT)
beside = "setpriv", f"--regid={GID + 1}", "--clear-groups"
done = call("put", "--addr", addrs[FIRST], "--shard", 0, "late", "v", "--timeout=10s", wrap=beside)
if done.returncode:
    verdict(True, f"the commit is not confirmed: {done.stderr}")
system("nft", "flush table ip cut")
time.sleep(8)
if call("get", *at, "--shard", 0, "second", "--timeout", "5s").returncode:
    run(*FORCE, "--keep", addrs[SECOND], "--addr", addrs[SECOND])  # The side that served last.
found, seq = run("get", *at, "--shard", 0, "late")[0]["value"], parse(done.stdout)[0]["seq"]
verdict(found, f"after the second recovery it confirmed seq {seq}; the partition has {found}")
