"""A client's commits should apply in the order that they were made, or not at all: also one that
ran out of time in the network.

`apply` uses one Rust client. Its commits here have identities with different client names, which
clients.md allows. The network delays one connection. The first commit ends as unknown, the second
is saved over a new connection, and then the delayed bytes arrive.
"""

import subprocess
import threading
import time

from rig import TMP, Json, lines, need, next_line, put, run, serve, spawn, verdict, within

from harness.proxy import Proxy, dial, tell_nobody

_, addr = serve(TMP / "store", "--shards", 8)
flowing, gates = threading.Event(), {}
flowing.set()


def reach(link):
    gates[link] = threading.Event()
    if flowing.is_set():
        gates[link].set()
    return dial(addr)


def gated(link, chunks):
    for data in chunks:
        gates[link].wait()
        yield data
        time.sleep(0.005)


proxy = Proxy(reach, gated, gated, ending=tell_nobody)
client = spawn(
    "apply",
    "--addr",
    proxy.addr,
    "--timeout",
    "2s",
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)


def commit(name: str, value: str) -> Json:
    client.stdin.write(
        lines([{"id": {"client": name, "n": 1}, "ops": [put(1, "k", value)]}]).encode()
    )
    client.stdin.flush()
    return next_line(client) or {}


need("seq" in commit("request-1", "first"), "no commit")
delayed = list(gates.values())
flowing.clear()
[gate.clear() for gate in delayed]
need(
    commit("request-2", "earlier").get("error") == "unknown",
    "the delayed commit did not end as unknown",
)
time.sleep(3)  # the client gives a silent connection up after 4 s
flowing.set()
[gate.set() for gate in list(gates.values()) if gate not in delayed]
later: Json = {}
need(
    within(10, lambda: later.update(commit("request-3", "later")) or "seq" in later),
    f"no later commit: {later}",
)
[gate.set() for gate in delayed]
time.sleep(2)
found = run("get", "--addr", addr, "--shard", 1, "k")[0]
verdict(
    found["value"] == "later",
    f"the client's last commit was saved as seq {later['seq']}; the key holds {found['value']!r} of seq {found['version']}",
)
