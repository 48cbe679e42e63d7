"""`watch --dir --since T` should print no commit dated at or before T, also if the directory is
behind when it starts.

A follower is down for a moment while 200 commits are saved. T is two seconds after the last of
them. The watch is started on the follower's directory, and the follower then comes back. With
`control` the watch starts once the follower has caught up.
"""

import subprocess
import sys
import time

from rig import Cluster, call, lines, need, parse, put, run, spawn, verdict, within

control = sys.argv[1:] == ["control"]
cluster = Cluster().form()
follower = (cluster.leader() + 1) % 3
dir = cluster.dirs[follower]


def shows(seq):
    return lambda: any(
        it["seq"] == seq and not it["stale"] for it in parse(call("observe", "--dir", dir).stdout)
    )


need(
    within(10, shows(run("put", "--addr", cluster.addr, "--shard", 1, "first", "v")[0]["seq"])),
    "the follower shows nothing",
)
cluster.stop(follower)
last = run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines({"ops": [put(n % 8, f"old{n}", "v")]} for n in range(200)),
)[-1]["seq"]
time.sleep(2)
since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
if control:
    cluster.start(follower)
    need(within(20, shows(last)), "the follower did not catch up")
targets = {"--dir": dir, "--addr": cluster.addr}
watches = {
    flag: spawn(
        "watch", flag, target, "--since", since, "--until", last + 1, stdout=subprocess.PIPE
    )
    for flag, target in targets.items()
}
time.sleep(1.5)
if not control:
    cluster.start(follower)
need(within(20, shows(last)), "the follower did not catch up")
run("put", "--addr", cluster.addr, "--shard", 1, "new", "v")
printed = {
    flag: parse(watch.communicate(timeout=30)[0].decode()) for flag, watch in watches.items()
}
need(
    [it["seq"] for it in printed["--addr"]] == [last + 1], "the watch over the network is not right"
)
early = [it for it in printed["--dir"] if it["time"][:19] < since[:19]]
fresh = sum(not it["stale"] for it in early)
verdict(
    not early,
    f"watch --dir --since {since} printed {len(early)} commits dated before that ({fresh} with stale:false), "
    f"from {early[0]['time'] if early else 'none'}, and exited {watches['--dir'].returncode}; with --addr it printed none",
)
