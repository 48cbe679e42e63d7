"""A commit that is confirmed after a forced recovery has ended must not be lost (P1, P59, P30).

The cluster has a catalogue. Two of a partition's nodes are cut off from the third, the catalogue and
the operator, who forces the third to recover. A client beside the two then commits and reads. It must
get errors. A refused recovery also holds. With `control` the two are off, and come back afterward.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, Cluster, call, need, run, settle_doubts, spawn, system, verdict, within

system("ip", "link", "set", "lo", "up")
cluster = Cluster("--memory", "32MiB").form()
settle_doubts(cluster.addr)
old, survivor = ",".join(cluster.addrs[:2]), cluster.addrs[2]
IS_CUT = "control" not in sys.argv
FAR = ["setpriv", "--regid", 77, "--clear-groups"]  # The group marks the far side's sockets.


def start_old():
    for n in 0, 1:
        where = "--cluster", TMP.name, "--dir", cluster.dirs[n], "--listen", cluster.addrs[n]
        cluster.children[n] = spawn("serve", *where, *cluster.flags, wrap=FAR)


run("put", "--addr", cluster.addr, "--shard", 1, "k", "before")
time.sleep(1)
cluster.stop(0, 1)
if IS_CUT:
    start_old()
    need(within(30, cluster.healthy), "the partition did not heal")
    ports = "{{ {} }}".format(", ".join(it.split(":")[1] for it in cluster.addrs[:2]))
    (TMP / "rules").write_text(
        "table inet cut { chain out { type filter hook output priority 0;\n"
        f"meta skgid 77 tcp sport != {ports} tcp dport != {ports} drop\n"
        f"meta skgid 0 tcp dport {ports} drop\n}}\n}}\n"
    )
    system("nft", "-f", TMP / "rules")
time.sleep(3)
force = "cluster", "force-recover", "--partition", 0, "--addr", survivor, "--accept-data-loss"
force += "--one-copy", "--off=" + ("" if IS_CUT else old)
if not within(30, lambda: not call(*force).returncode, 1):
    need(IS_CUT, "there was no recovery")
    verdict(True, f"the recovery is refused: {call(*force).stderr}")
run("put", "--addr", survivor, "--shard", 1, "k", "after")
time.sleep(12)  # Leaders repeat their lists to the catalogue every 10 s.
if not IS_CUT:
    start_old()

at, saved, stale = ("--addr", old, "--timeout", "2s", "--shard", 1), {}, 0
began = time.monotonic()
for n in range(60):
    if time.monotonic() - began > 15:
        break
    if not call("put", *at, f"late-{n}", "v", wrap=FAR).returncode:
        saved[f"late-{n}"] = time.monotonic() - began
    stale += '"before"' in call("get", *at, "k", wrap=FAR).stdout
    time.sleep(0.4)
if IS_CUT:
    system("nft", "delete", "table", "inet", "cut")
    time.sleep(3)
lost = saved.keys() - {it.get("key") for it in run("dump", "--addr", survivor)}
verdict(
    not lost and not stale,
    f"after the recovery the old nodes gave {stale} old values, and confirmed {len(saved)} commits "
    f"over {max(saved.values(), default=0):.1f} s, of which {len(lost)} are lost",
)
