"""The example's relay must deliver each saved message, also after its cluster was moved with `dump`
and `load`.

One message is still in the outbox when the dumps are taken. With `control` it has been relayed. Run
it from the checkout.
"""

import sys

sys.path.insert(0, "examples")
import json
import sys

from lanternpost import Event, Lanternpost
from rig import TMP, call, free_addrs, need, run, spawn, verdict
from shardroot import Client


def cluster(name):
    addrs = free_addrs(2)
    (TMP / "t.toml").write_text(
        f'cluster = "{name}"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(addrs)}\n'
        + "".join(f'[[partition]]\nnodes = ["{addr}"]\n' for addr in addrs)
    )
    for n, addr in enumerate(addrs):
        spawn("serve", "--cluster", name, "--dir", TMP / f"{name}{n}", "--listen", addr)
    run("cluster", "init", TMP / "t.toml")
    return addrs[0], Lanternpost(Client(addrs))


def send(service, id):
    need(service.post(Event("send", "ada+max", id, "ada", id)), "a message was not saved")


(old, before), (new, after) = cluster("old"), cluster("new")
way = before.home("ada"), before.home("max")
need(way[0] != way[1], "both live in one partition")
for n in range(50):
    send(before, f"old{n}")
before.relay(*way)
send(before, "waiting")
if "control" in sys.argv:
    before.relay(*way)
for partition in 0, 1:
    run(
        "load",
        "--addr",
        new,
        "--partition",
        partition,
        stdin=call("dump", "--addr", old, "--partition", partition).stdout,
    )
for n in range(10):
    send(after, f"new{n}")
    after.relay(*way)
got = [
    message.id
    for message in after.history("max", "ada+max", limit=100)[0]
    if message.id.startswith("new")
]
verdict(len(got) == 10, f"of 10 messages that were saved after the move, {len(got)} arrived")
