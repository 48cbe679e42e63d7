"""A time that `cluster restore --at` could restore should still be restorable after a first restore
went back too far.

"`--at` follows the clock into an earlier epoch" (restore.md). The partition was idle at that
time, as a quiet one of many is.
"""

import shutil
import time

from rig import TMP, Cluster, call, need, parse, run, verdict, within

place = TMP / "place"
place.mkdir()
cluster = Cluster("--backup-to", place, "--backup-every", "2s").form()


def backups():
    return [
        it
        for it in parse(call("backup", "list", "--from", place / "partition-0").stdout)
        if it["state"] == "complete"
    ]


def plan(at):
    return call("cluster", "restore", "--from", place, "--at", at, "--dry-run")


def save(value: str) -> tuple[int, str]:
    """A commit's seq, and a time after its backup that the backups cover."""
    seq = run("put", "--addr", cluster.addr, "--shard", 1, "k", value)[0]["seq"]
    need(within(30, lambda: any(it["seq"] == seq for it in backups()), 0.3), "no backup")
    time.sleep(3)
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    need(
        within(30, lambda: [it["seq"] for it in parse(plan(at).stdout)] == [seq], 0.3),
        "that time was never covered",
    )
    return seq, at


_, too_early = save("first")
seq, wanted = save("second")
for n in cluster.nodes:
    cluster.kill(n)
    shutil.rmtree(cluster.dirs[n])
count = len(backups())
cluster.start(*cluster.nodes)
run("cluster", "restore", "--from", place, "--at", too_early, "--take-over")
need(within(30, lambda: len(backups()) > count, 0.3), "the restored cluster made no backup")
again = plan(wanted)
found = [it["seq"] for it in parse(again.stdout)]
verdict(
    found == [seq],
    f"--at gave seq {seq} before the first restore, and now gives {found or again.stderr.splitlines()[-1]}",
)
