"""A feed goes on "through moves and failovers", or names its partition in an error at each timeout (feeds.md).

An HTTP/2 proxy stands before each node, as direct-calls.md suggests. The leader is paused, and another is
elected at once. A snapshot and a dump were under way, and a group's feed with follower reads is open.
All have a timeout of 5 s, and get 30. With `control` the proxy forwards TCP.
"""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time

from isolation import isolate

isolate(network=True)

from pools import Pool

from rig import TMP, await_listening, cleanup, need, run, spawn, system, verdict_now, within
from shardroot import Client, Commit

UNPACKED = "/work/scratch/tester-core/px/usr"  # Debian's haproxy, if none is installed.
system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=1, replicas=3).form()


def put_proxies_in_between() -> None:
    """As in a service mesh, whatever this process and its children dial goes to a proxy."""
    need(
        program := shutil.which("haproxy", path=f"{os.environ['PATH']}:{UNPACKED}/sbin"),
        "this needs haproxy",
    )
    # The control's proxy forwards TCP, and is otherwise the same.
    mode, proto = ("tcp", "") if "control" in sys.argv else ("http", "proto h2")
    text = f"global\n maxconn 500\ndefaults\n mode {mode}\n timeout connect 5s\n timeout client 1h\n timeout server 1h\n"
    fronts, rules = [f"127.0.0.1:{2000 + n}" for n in range(len(pool.addrs))], ""
    for n, (front, addr) in enumerate(zip(fronts, pool.addrs)):
        text += f"listen l{n}\n bind {front} {proto}\n server s {addr} {proto}\n"
        rules += f"meta skgid 4242 tcp dport {addr.split(':')[1]} dnat to {front}; "
    (TMP / "haproxy.conf").write_text(text)
    env = os.environ | {"LD_LIBRARY_PATH": f"{UNPACKED}/lib/x86_64-linux-gnu"}
    cleanup.start(
        [program, "-db", "-f", str(TMP / "haproxy.conf")], env=env, stderr=subprocess.DEVNULL
    )
    await_listening(*fronts)
    system("nft", f"table ip mesh {{ chain o {{ type nat hook output priority -100; {rules}}}; }}")
    os.setgid(4242)


writer = Client(pool.at[1]).group("g")
for n in range(30):
    writer.commit(Commit().put("files", f"f{n}", os.urandom(1 << 20)))
put_proxies_in_between()
nodes = run("cluster", "status", *pool.at)[0]["partitions"][0]["nodes"]
leader = next(pool.addrs.index(it["addr"]) for it in nodes if it["role"] == "leader")
waiting, paused = set(), threading.Event()


def start(name: str, *words: str) -> None:
    child = spawn(*words, *pool.at, "--group=g", "--timeout=5s", stdout=subprocess.PIPE)
    need(child.stdout.readline(), f"{name} did not start")
    waiting.add(name)

    def read_on() -> None:  # To the news, or to its end, which may be an error.
        paused.wait()
        any(b"the news" in line or b'"outage"' in line for line in child.stdout)
        waiting.remove(name)

    threading.Thread(target=read_on, daemon=True).start()


start("feed", "watch", "--follower-reads")
start("snapshot", "watch", "--snapshot")
start("dump", "dump")
time.sleep(1)
pool.children[leader].send_signal(signal.SIGSTOP)
paused.set()
writer.commit(Commit().put("c/9", "m/1", "the news"))
within(30, lambda: not waiting)
verdict_now(
    not waiting,
    f"30 s after the new leader saved a commit, these have neither gone on nor failed: {sorted(waiting)}",
)
