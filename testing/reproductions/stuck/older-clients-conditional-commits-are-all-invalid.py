"""Old clients go on working through an upgrade: "Upgrade clients last" (P346).

A client of 0.3.0 (SHARDROOT_0_3) sends a commit with a condition, and one with `skip_unchanged`, with
no identity of the caller's. It does so before and after its node is upgraded. With `control` the
client is of 0.4.0 (SHARDROOT_0_4).
"""

import os
import sys

import rig
from rig import TMP, call, free_addrs, lines, need, parse, put, run, serve, stop, verdict

new, old = rig.BIN, os.environ.get("SHARDROOT_0_3")
client = os.environ.get("SHARDROOT_0_4") if "control" in sys.argv else old
need(old and client, "this needs the programs of 0.3.0 and 0.4.0")
[addr] = free_addrs(1)


def commits(key):
    guarded = {"if": [{"shard": 0, "key": key, "absent": True}], "ops": [put(0, key, "a")]}
    return lines([guarded, {"skip_unchanged": True, "ops": [put(0, key, "b")]}])


rig.BIN = old
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
rig.BIN = client
run("apply", "--addr", addr, stdin=commits("before"))
stop(node)
rig.BIN = new
serve(TMP / "store", listen=addr)
rig.BIN = client
run("apply", "--addr", addr, stdin=lines([{"ops": [put(0, "plain", "a")]}]))
answers = parse(call("apply", "--addr", addr, stdin=commits("after")).stdout)
need(len(answers) == 2, f"the answers are {answers}")
failed = [it for it in answers if "error" in it]
verdict(not failed, f"{len(failed)} of 2 commits fail after the upgrade: {failed[:1]}")
