"""Once a restored or recreated partition has answered, no later `cluster restore` gives the history that
it undid without a flag (restore.md). Everything is lost at a request to the bucket, which takes no
write from then on. Each seed draws that request, the kind of start, and whether the bucket has taken it.
An argument gives the number of seeds.
"""

import random
import shutil
import sys
import time
from datetime import UTC, datetime

import bucket

from rig import TMP, await_listening, call, free_addrs, kill, need, run, spawn, verdict, within

from harness.launch import three_zones, topology

SEEDS, BACKUPS = int(sys.argv[1]) if sys.argv[1:] else 12, "s3://bucket/backups"
addrs, nodes, file = free_addrs(2), {}, TMP / "topology.toml"
crews = [[it] for it in addrs]
file.write_text(topology(three_zones(addrs), crews, cluster="c", replicas=1, shards=4))
restore = "cluster", "restore", "--from", BACKUPS, file, "--take-over"


def lose(n):
    kill(nodes[n]) if n in nodes else None
    shutil.rmtree(TMP / f"node{n}", ignore_errors=True)


def start(n):
    where = "--cluster", "c", "--dir", TMP / f"node{n}", "--listen", addrs[n], "--memory", "32MiB"
    nodes[n] = spawn("serve", *where, "--backup-to", BACKUPS, "--backup-every", "1s")
    await_listening(addrs[n])


def key(n):
    return "--addr", addrs[n], "--partition", n, "--shard", 0, "--timeout", "1s", "k"


def is_backed_up(n, seq):
    listed = run("backup", "list", "--from", f"{BACKUPS}/partition-{n}")
    return any(it.get("seq") == seq for it in listed)


class Cut:
    """The bucket takes no write after so many requests about leases and notes."""

    def __init__(self, count):
        self.count = count

    def __call__(self, request):
        self.count -= request.command == "PUT" and "leases" in request.key
        is_write = request.command != "GET"
        return is_write and self.count < 0 and request.fail(403, "AccessDenied")


def attack(seed):
    """Whether a partition has answered from an earlier root, and whether a restore then needs a flag."""
    rng = random.Random(seed)
    lose(0), lose(1)
    bucket.objects.clear()
    bucket.objects.update(before)
    start(0), start(1)
    cut = Cut(seed // 2 % 6)
    if seed % 2:
        run(*restore)
        need(within(30, lambda: is_backed_up_anew(1)), "the restored cluster made no backup")
        lose(1)
        place = f"{BACKUPS}/partition-1"
        run("restore", "--from", place, "--backup", good, "--seq", 1, "--dir", TMP / "node1")
        start(1)
        command = "cluster", "add-partition", "--addr", addrs[0], "--recreate", 1, f"z={addrs[1]}"
        command = *command, "--accept-data-loss"
    else:
        command = *restore, "--at", moment
    bucket.faults.append(cut)
    running = spawn(*command)
    within(20, lambda: running.poll() is not None or cut.count < 0, 0.005)
    time.sleep(rng.random())
    kill(running)
    has_answered = any('"good"' in call("get", *key(n)).stdout for n in (0, 1))
    lose(0), lose(1)
    bucket.faults.clear()
    done = call(*restore, "--dry-run")
    need(not done.returncode or "--accept-data-loss" in done.stderr, done.stderr)
    return has_answered, done.returncode != 0 or '"seq":1,' in done.stdout


def is_backed_up_anew(n):
    return any(
        it.startswith(f"backups/partition-{n}/backups/") for it in {*bucket.objects} - {*before}
    )


start(0), start(1)
run("cluster", "init", file)
for seq, value in enumerate(("good", "bad"), 1):
    time.sleep(2)
    moment = datetime.now(UTC).isoformat()
    time.sleep(2)
    for n in 0, 1:
        run("put", *key(n), value)
    need(within(30, lambda: is_backed_up(0, seq) and is_backed_up(1, seq)), "no backup was made")
good = run("backup", "list", "--from", f"{BACKUPS}/partition-1")[-1]["backup"]
lose(0), lose(1)
before = dict(bucket.objects)
got = [attack(seed) for seed in range(SEEDS)]
need(any(has_answered for has_answered, _ in got), "no partition ever answered")
missed = [seed for seed, it in enumerate(got) if it == (True, False)]
verdict(not missed, f"the undone history came back with seeds {missed}, of {got}")
