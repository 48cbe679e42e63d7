"""On SIGTERM a node should answer the commits that it has taken, also once it has begun to grow, or
has given that up.

A lone node starts a growth, which is abandoned, so it "goes on as a partition of one". It is
stopped under load five times. No commit may turn out applied whose caller was not told so. With
`control` the node has never grown.
"""

import sys
import time

from rig import (
    TMP,
    await_listening,
    call,
    confirm,
    fill,
    free_addrs,
    kill,
    lines,
    need,
    parse,
    put,
    run,
    serve,
    spawn,
    stop,
    verdict,
    within,
)

store, (addr, *others) = TMP / "store", free_addrs(3)
node, _ = serve(store, "--shards", 8, listen=addr)
fill(addr, list(range(300)), 8)
if sys.argv[1:] != ["control"]:
    new = [
        spawn(
            "serve",
            "--cluster",
            TMP.name,
            "--dir",
            TMP / f"new{n}",
            "--listen",
            other,
            "--fetch-rate",
            "16KiB",
        )
        for n, other in enumerate(others)
    ]
    await_listening(*others)
    growth = spawn(
        "cluster",
        "add-replicas",
        "--addr",
        addr,
        *(f"z{n}={other}" for n, other in enumerate(others)),
    )

    def members():
        return [m for s in parse(call("status", "--addr", addr).stdout) for m in s["nodes"]]

    need(within(20, lambda: len(members()) == 3), "the growth did not begin")
    kill(growth)
    run("cluster", "add-replicas", "--addr", addr, "--abandon")
    for child in new:
        kill(child)
stop(node)

(TMP / "requests").write_text(lines({"ops": [put(n % 8, f"k{n}", "v")]} for n in range(100_000)))


def start():
    node = spawn("serve", "--dir", store, "--fsync-delay", "5ms", "--listen", addr)
    confirm(addr)
    return node


node, unanswered = start(), []
for _ in range(5):
    with (TMP / "requests").open("rb") as requests, (TMP / "answers").open("wb") as answers:
        load = spawn("apply", "--addr", addr, "--in-flight", 32, stdin=requests, stdout=answers)
    time.sleep(1)
    stop(node)
    need(node.returncode == 0, "the node did not stop cleanly")
    time.sleep(1)
    need(load.poll() is None, "the load ended early")
    kill(load)
    told = max(answer["seq"] for answer in parse((TMP / "answers").read_text()))
    node = start()
    unanswered.append(run("status", "--addr", addr)[0]["seq"] - told)
verdict(
    not any(unanswered),
    f"commits that were applied and never answered, at each of five clean stops: {unanswered}",
)
