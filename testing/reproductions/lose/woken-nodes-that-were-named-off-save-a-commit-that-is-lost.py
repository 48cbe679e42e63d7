"""The fix of 1712: "A machine that was suspended is safe to name if the cluster has a catalogue and the recovery reaches it"
(guarantees.md).

A node dies, and is replaced. The partition's three machines are then suspended. The old node is mended, and is
forced on, with the three named in `--off`. The catalogue is up throughout, and the recovery reaches it.
The three wake, and at first reach only one another and a client.
If a client gets a receipt from them, or a read, the partition must agree with it.

With `control` the survivor is one of the present members, and only the other two are suspended.
With `zones` it is too, but two nodes of the catalogue sleep beside those two, and are recovered likewise.
With `recreated` a backup of the replaced node is restored in its place, and the partition is recreated from that.
With `heard` nobody is cut off, and the others only stand still for half a second as the sleepers wake.
"""

from isolation import isolate

isolate(network=True)

import shutil
import signal
import sys
import time

from rig import TMP, await_listening, call, kill, need, parse, run, spawn, system, verdict, within

from harness.launch import topology

GID, IS_ZONES = 61000, "zones" in sys.argv
ADDRS, NODES = [f"127.0.1.{n + 1}:7400" for n in range(8)], {}
CATALOGUE, SURVIVOR, CLIENT = [4, 5, 6], 0, 7
BESIDE = "setpriv", f"--regid={GID + CLIENT}", "--clear-groups"


def at(*nodes: int) -> tuple[str, str]:
    return "--addr", ",".join(ADDRS[n] for n in nodes)


def start(*nodes: int) -> None:
    for n in nodes:
        flags = ("--cluster=t", "--dir", TMP / str(n), "--listen", ADDRS[n], "--memory=32MiB")
        NODES[n] = spawn("serve", *flags, group=GID + n)
    await_listening(*(ADDRS[n] for n in nodes))


def force(partition: object, node: int, off: list[int]) -> None:
    words = (
        "cluster",
        "force-recover",
        f"--partition={partition}",
        "--accept-data-loss",
        "--one-copy",
    )
    words += f"--off={at(*off)[1]}", *at(node)
    tries = []
    is_done = within(40, lambda: tries.append(call(*words)) or not tries[-1].returncode, 0.5)
    need(is_done, f"no recovery: {tries[-1].stderr}")
    print(tries[-1].stdout, tries[-1].stderr)


def cut(some: list[int], others: list[int]) -> None:
    rules = ""
    for callers, called in (some, others), (others, some):
        gids = ",".join(str(GID + n) for n in callers)
        hosts = ",".join(ADDRS[n].split(":")[0] for n in called)
        rules += f"ct mark {{ {gids} }} ct original ip daddr {{ {hosts} }} drop;"
    system("nft", f"table ip cuts {{ chain drops {{ {rules} }}; }}")


system("ip", "link", "set", "lo", "up")
marks = ",".join(f"{GID + n}:{GID + n}" for n in range(8))
hook = f"type filter hook output priority 0; ct state new ct mark set meta skgid map {{ {marks} }}"
system("nft", f"table ip cuts {{ chain drops {{ }}; chain out {{ {hook}; jump drops; }}; }}")
start(*range(7))
zones = {zone: [ADDRS[n], ADDRS[n + 4]] for n, zone in enumerate("abc")}
(TMP / "t.toml").write_text(
    topology(zones, [ADDRS[:3]], cluster="t", shards=8, catalogue=ADDRS[4:7])
)
run("cluster", "init", TMP / "t.toml")
run("put", *at(0), "--shard=0", "k", "old")
asleep = [1, 2]
if is_replaced := not IS_ZONES and "control" not in sys.argv:
    time.sleep(1)
    kill(NODES[SURVIVOR])
    run("cluster", "replace", ADDRS[SURVIVOR], ADDRS[3], *at(1))
    asleep += [3]
need(within(60, lambda: not call("cluster", "status", "--check", *at(1)).returncode), "not healthy")
time.sleep(3)
sleepers = asleep + CATALOGUE[1:] * IS_ZONES
for n in sleepers:
    NODES[n].send_signal(signal.SIGSTOP)
if "heard" not in sys.argv:
    cut([*sleepers, CLIENT], [n for n in (SURVIVOR, *CATALOGUE) if n not in sleepers])
if is_recreated := "recreated" in sys.argv:
    run("backup", "--dir", TMP / "0", "--to", TMP / "backup", "--durable", "--in-flight=keep")
    shutil.rmtree(TMP / "0")
    run("restore", "--from", TMP / "backup", "--dir", TMP / "0")
if is_replaced:
    start(SURVIVOR)
time.sleep(3)
if IS_ZONES:
    force("catalogue", CATALOGUE[0], CATALOGUE[1:])
if is_recreated:
    words = "--recreate=0", f"a={ADDRS[SURVIVOR]}", "--accept-data-loss", f"--off={at(*asleep)[1]}"
    run("cluster", "add-partition", *words, *at(CATALOGUE[0]))
else:
    force(0, SURVIVOR, asleep)
run("put", *at(SURVIVOR), "--shard=0", "k", "new")
time.sleep(3)

flags = "--shard=0", "--timeout=10s"
late = [spawn("put", *at(n), *flags, f"late{n}", "v", wrap=BESIDE) for n in asleep]
time.sleep(0.3)
slow = [n for n in (SURVIVOR, *CATALOGUE) if "heard" in sys.argv and n not in sleepers]
for nodes, order, pause in (slow, "SIGSTOP", 0), (sleepers, "SIGCONT", 0.5), (slow, "SIGCONT", 0):
    for n in nodes:
        NODES[n].send_signal(signal.Signals[order])
    time.sleep(pause if slow else 0)
reads = [it.get("value") for it in parse(call("get", *at(1), *flags, "k", wrap=BESIDE).stdout)]
saved = [f"late{n}" for n, it in zip(asleep, late, strict=True) if it.wait() == 0]
system("nft", "flush chain ip cuts drops")
time.sleep(10)
print(call("cluster", "status", *at(SURVIVOR)).stdout[:1500])
now = [call("get", *at(SURVIVOR), "--shard=0", key, "--timeout=5s") for key in saved]
lost = [key for key, it in zip(saved, now, strict=True) if '"value":"v"' not in it.stdout]
print([it.stdout or it.stderr for it in now])
verdict(not lost and "old" not in reads, f"a read gave {reads}; confirmed {saved}; lost {lost}")
