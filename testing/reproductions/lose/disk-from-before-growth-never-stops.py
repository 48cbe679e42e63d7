"""A copy of a lone node's directory from before its growth should stop when it hears from its
cluster, as the manual says.
"""

import shutil

from rig import (
    TMP,
    call,
    free_addrs,
    kill,
    need,
    parse,
    run,
    serve,
    spawn,
    stop,
    system,
    verdict,
    within,
)

first, *new = free_addrs(3)
everyone, store = ",".join([first, *new]), TMP / "first"


def value(addr, key):
    return [
        it.get("value")
        for it in parse(call("get", "--addr", addr, "--timeout", "5s", "--shard", 1, key).stdout)
    ]


node, _ = serve(store, "--shards", 8, listen=first)  # with no --cluster
run("put", "--addr", first, "--shard", 1, "k", "old")
stop(node)
system("cp", "-a", store, TMP / "snapshot")
node, _ = serve(store, listen=first)
for n, addr in enumerate(new):
    spawn("serve", "--cluster", "grown", "--dir", TMP / f"new{n}", "--listen", addr)


def grow():
    return (
        call("cluster", "add-replicas", "--addr", first, f"b={new[0]}", f"c={new[1]}").returncode
        == 0
    )


need(within(30, grow), "it did not grow")
run("put", "--addr", everyone, "--shard", 1, "k", "new")

kill(node)
shutil.rmtree(store)
(TMP / "snapshot").rename(store)
node = spawn("serve", "--dir", store, "--listen", first)  # "with the command that it had"
within(40, lambda: node.poll() is not None)  # its peers call it ten times a second
read = value(everyone, "k")
saved = (
    call("put", "--addr", everyone, "--timeout", "5s", "--shard", 1, "later", "v").returncode == 0
)
kept = not saved or value(",".join(new), "later") == ["v"]
verdict(
    read != ["old"] and kept,
    f"after 40 s the old copy {'has stopped' if node.poll() is not None else 'still runs'}; given all three addresses, a client reads {read} "
    f"where the partition has {value(','.join(new), 'k')}; its put is saved: {saved}, and kept: {kept}",
)
