"""With a node lost, "every partition goes on with two copies", and a pause "costs time" only.

An HTTP/2 proxy stands before each node, as direct-calls.md suggests. Nine clients with `max_stale` each read from
some copy. Each node is paused in turn, and each client then reads three times, with a timeout of 5 s.
With `control` the proxy forwards TCP.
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

from rig import TMP, await_listening, cleanup, need, system, verdict_now
from shardroot import Client, Commit, Error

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


Client(pool.at[1]).group("g").commit(Commit().put("c/9", "k", "v"))
put_proxies_in_between()
groups = [Client(pool.at[1], timeout=5, max_stale=10).group("g") for _ in range(9)]


def read(group: Client) -> None:
    for _ in range(3):
        try:
            group.get("c/9", "k")
        except Error as error:
            failures.append(error)


for node in range(3):
    failures: list[Error] = []
    time.sleep(2)
    need(all(it.get("c/9", "k") for it in groups), "the key is missing")
    pool.children[node].send_signal(signal.SIGSTOP)
    threads = [threading.Thread(target=read, args=[it]) for it in groups]
    [it.start() for it in threads]
    [it.join() for it in threads]
    pool.children[node].send_signal(signal.SIGCONT)
    if failures:
        verdict_now(
            False,
            f"beside two sound copies, {len(failures)} of 27 reads failed over 15 s: {failures[-1]}",
        )
verdict_now(True, "no read failed")
