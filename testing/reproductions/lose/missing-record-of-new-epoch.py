"""A newest record that is missing should be damage, also when it is the first after a forced
recovery.

The control makes the same backup, and removes its record, with no recovery before it.
"""

import sys
import time

from rig import TMP, Cluster, call, lines, need, parse, put, run, verdict, within

every = TMP / "backups"
every.mkdir()
place = every / "partition-0"
cluster = Cluster("--backup-to", every, "--backup-every", "8s").form()


def listed():
    return [
        it
        for it in parse(call("backup", "list", "--from", place).stdout)
        if it["state"] == "complete"
    ]


def has(seq):
    return listed() and listed()[-1]["seq"] == seq


run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
need(within(30, lambda: has(1)), "no first backup")
run(
    "apply", "--addr", cluster.addr, stdin=lines({"ops": [put(1, f"k{n}", "v")]} for n in range(20))
)
time.sleep(0.5)
need(has(1), "the next backup came too soon")
count = len(listed())
if "control" not in sys.argv:
    cluster.kill(1), cluster.kill(2)

    def force():
        return call(
            "cluster",
            "force-recover",
            "--partition",
            0,
            "--addr",
            cluster.addrs[0],
            "--accept-data-loss",
        )

    need(within(20, lambda: force().returncode == 0, 0.5), "no recovery")
need(within(40, lambda: has(21)) and len(listed()) == count + 1, "no backup of the 20 commits")
time.sleep(2.5)  # the lease names it
for node in cluster.nodes:
    cluster.kill(node)
max((place / "backups").glob("*.backup")).unlink()

checked = call("backup", "check", "--from", place)
planned = call("cluster", "restore", "--from", every, "--dry-run")
restored = call("restore", "--from", place, "--dir", TMP / "restored")


def seqs(done):
    return [it["seq"] for it in parse(done.stdout)]


verdict(
    checked.returncode and planned.returncode and restored.returncode,
    f"seq 21 was backed up; check exits {checked.returncode}; cluster restore exits {planned.returncode} with seq {seqs(planned)} and says "
    f"{planned.stderr[:40]!r}; restore exits {restored.returncode} with seq {seqs(restored)}",
)
