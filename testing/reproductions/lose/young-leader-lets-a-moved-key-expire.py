"""A moved key never expires early (retention.md, cli.md "Moving keys").

A key is copied ahead of its move. Two of the destination's nodes crash, and the third is stopped.
When they are back, the key is renewed at the source, and `dump` and `load` run again. Then the
destination's leaders change. Both keep it for 20 s. With `control` all three are stopped cleanly.
"""

import signal
import sys
import time

from rig import TMP, Cluster, call, need, run, serve, verdict, within

RULE, AWAY, KEY = 20, 10, "session/ann"
_, source = serve(TMP / "source", "--shards", 8)
run("retention", "set", "--addr", source, "--keys", "session/", "--after", f"{RULE}s")


def move(to):
    dump = call("dump", "--addr", source, "--shard", 1)
    need(dump.returncode == 0, "the dump failed")
    return run("load", "--addr", to, stdin=dump.stdout)[0]["seq"]


def holds(addr):
    return run("get", "--addr", addr, "--shard", 1, KEY)[0]["value"] is not None


for attempt in range(5):
    cluster = Cluster(dirs=[TMP / f"{attempt}-{n}" for n in range(3)]).form()
    run("retention", "set", "--addr", cluster.addr, "--keys", "session/", "--after", f"{RULE}s")
    spared = (cluster.leader() + 1) % 3
    crashed = [n for n in range(3) if n != spared]
    run("put", "--addr", source, "--shard", 1, KEY, "active")
    first = move(cluster.addr)
    cluster.stop(*crashed) if "control" in sys.argv else [cluster.kill(n) for n in crashed]
    cluster.stop(spared)
    time.sleep(AWAY)
    renewed = time.monotonic()
    run("put", "--addr", source, "--shard", 1, KEY, "active")
    time.sleep(1.2)
    cluster.start(*crashed)
    time.sleep(0.5)
    cluster.start(spared)
    need(within(30, cluster.healthy), "the destination did not come back")
    if "control" in sys.argv or cluster.leader() != spared:
        break
    cluster.stop(0, 1, 2)
else:
    need(False, "the node that was spared always led")
said = run("dump", "--addr", cluster.addr, "--ages")[1]["age_s"]
is_put = move(cluster.addr) > first
for _ in range(3):
    if (leader := cluster.leader()) == spared:
        break
    # The third is paused only so that the lead goes to the one that was spared.
    third = cluster.children[3 - leader - spared]
    third.send_signal(signal.SIGSTOP)
    time.sleep(1)
    cluster.stop(leader)
    third.send_signal(signal.SIGCONT)
    cluster.start(leader)
    need(within(30, cluster.healthy), "a node did not come back")
else:
    need(False, "the node that was spared never led")
is_gone = within(RULE - 3 - (time.monotonic() - renewed), lambda: not holds(cluster.addr), 0.25)
age = time.monotonic() - renewed
need(holds(source), "the key went at the source too")
verdict(
    not is_gone,
    f"a key of over {AWAY} s was dumped with age_s {said}, and load {'renewed' if is_put else 'skipped'} it; "
    f"{age:.0f} s after its last write, under a rule of {RULE} s, it is {'gone' if is_gone else 'still there'} at the destination",
)
