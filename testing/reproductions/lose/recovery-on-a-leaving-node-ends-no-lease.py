"""A recovery without `--off` waits until the missing nodes have stopped, or refuses (bug 911).

Node 2 is being replaced when the network parts. It is left with the catalogue and the operator, who
forces it to recover. Nobody gives a command on the far side. A client there must then get errors.
A refused recovery also holds. With `control` no replacement is under way.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, Cluster, call, fill, need, run, settle_doubts, spawn, system, verdict

system("ip", "link", "set", "lo", "up")
cluster = Cluster("--memory", "32MiB", "--fetch-rate", "1MiB", spares=1)
FAR = ["setpriv", "--regid", 77, "--clear-groups"]  # The group marks the far side's sockets.
far, survivor = [cluster.addrs[n] for n in (0, 1, 3)], cluster.addrs[2]
for n in 0, 1, 3:
    cluster.kill(n)
    where = "--cluster", TMP.name, "--dir", TMP / f"far{n}", "--listen", cluster.addrs[n]
    cluster.children[n] = spawn("serve", *where, *cluster.flags, wrap=FAR)
cluster.form()
settle_doubts(cluster.addr)
fill(cluster.addr, list(range(1200)), 8)
run("put", "--addr", cluster.addr, "--shard", 1, "k", "before")
time.sleep(2)
if "control" not in sys.argv:
    replace = spawn("cluster", "replace", survivor, far[2], "--addr", cluster.addr)
    time.sleep(3)
    need(replace.poll() is None, "the replacement is over")
    replace.kill()
ports = "{{ {} }}".format(", ".join(it.split(":")[1] for it in far))
(TMP / "rules").write_text(
    "table inet cut { chain out { type filter hook output priority 0;\n"
    f"meta skgid 77 tcp sport != {ports} tcp dport != {ports} drop\n"
    f"meta skgid 0 tcp dport {ports} drop\n}}\n}}\n"
)
system("nft", "-f", TMP / "rules")
time.sleep(3)
force = "cluster", "force-recover", "--partition", 0, "--addr", survivor, "--accept-data-loss"
if (done := call(*force, "--one-copy", "--off=")).returncode:
    need("--off" in done.stderr, done.stderr)
    verdict(True, f"the recovery is refused: {done.stderr}")
run("put", "--addr", survivor, "--shard", 1, "k", "after")

at, saved, stale = ("--addr", ",".join(far), "--timeout", "2s", "--shard", 1), set(), 0
end = time.monotonic() + 10
while time.monotonic() < end:
    if not call("put", *at, key := f"late-{len(saved)}", "v", wrap=FAR).returncode:
        saved.add(key)
    stale += '"before"' in call("get", *at, "k", wrap=FAR).stdout
    time.sleep(0.4)
system("nft", "delete", "table", "inet", "cut")
time.sleep(10)
lost = saved - {it.get("key") for it in run("dump", "--addr", survivor)}
verdict(
    not lost and not stale,
    f"afterward the old nodes gave {stale} old values, and confirmed {len(saved)} commits, "
    f"of which {len(lost)} are lost",
)
