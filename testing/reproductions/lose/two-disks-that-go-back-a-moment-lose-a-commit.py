"""Known fault K55. A node "catches up before it votes or answers, even if its disk is older than it
should be" (failures.md). There is a catalogue.

One follower dies. The other two have snapshots, save one commit, and lose power at once. They start on the
snapshots, beside the third on its own disk. The partition must have the commit, or stop. A note may come
in time, so this tries up to five pools. With `control` the power fails three seconds later. With `lone`
there is one copy.
"""

import shutil
import signal
import sys
import time

from pools import Pool

from rig import call, need, parse, run, verdict
from shardroot import Client, Commit

for attempt in range(1 if "control" in sys.argv else 5):
    pool = Pool(partitions=1, replicas=1 if "lone" in sys.argv else 3, name=f"pool{attempt}").form()
    acme = Client(pool.at[1]).group("acme")
    acme.commit(Commit().put("", "k", "old"))
    crew = run("cluster", "status", *pool.at, "--all")[0]["partitions"][0]["nodes"]
    third = [pool.addrs.index(it["addr"]) for it in crew if it["role"] == "follower"][:1]
    pair = [n for n in pool.nodes(0) if n not in third]
    time.sleep(2)
    for n in third:
        pool.kill(n)
    for n in pair:
        pool.children[n].send_signal(signal.SIGSTOP)
    for n in pair:
        shutil.copytree(pool.dirs[n], pool.dirs[n].with_suffix(".old"))
    for n in pair:
        pool.children[n].send_signal(signal.SIGCONT)
    receipt = acme.commit(Commit().put("", "k", "new"))
    time.sleep(3 * ("control" in sys.argv))
    for n in pair:
        pool.children[n].kill()
    pool.kill(*pair)
    for n in pair:
        shutil.rmtree(pool.dirs[n])
        pool.dirs[n].with_suffix(".old").rename(pool.dirs[n])
    pool.start(*pool.nodes(0))
    time.sleep(8)
    done = call("get", *pool.at, "--group", "acme", "k", "--timeout", "8s")
    if (parse(done.stdout) or [{}])[0].get("value") == "old":
        passes = call("cluster", "status", *pool.at, "--check").returncode == 0
        verdict(
            False,
            f"seq {receipt.seq} was confirmed, and is gone in try {attempt + 1}; `--check` passes: {passes}",
        )
    need(done.returncode == 0 or "noted" in call("cluster", "status", *pool.at).stdout, done.stderr)
    pool.kill()
verdict(True, "the partition had the commit, or stopped")
