"""`cluster restore` should bring back every partition that has a complete backup, or refuse: also
one that was added minutes before the loss.
"""

import json
import subprocess
import time

from rig import TMP, call, free_addrs, kill, lines, need, parse, put, run, spawn, verdict, within

places = TMP / "places"
places.mkdir()
addrs = free_addrs(2)


def start(name: str, addr: str) -> subprocess.Popen[bytes]:  # on the default schedule
    return spawn(
        "serve", "--cluster", "prod", "--dir", TMP / name, "--listen", addr, "--backup-to", places
    )


def backed_up(partition: int) -> int:
    listed = parse(call("backup", "list", "--from", places / f"partition-{partition}").stdout)
    return max((b["seq"] for b in listed if b["state"] == "complete"), default=-1)


first = start("old0", addrs[0])
(TMP / "one.toml").write_text(
    f'cluster = "prod"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addrs[0]}"]\n[[partition]]\nnodes = ["{addrs[0]}"]\n'
)
run("cluster", "init", TMP / "one.toml")
need(within(20, lambda: backed_up(0) == 0), "partition 0 made no backup")
time.sleep(2)

# The new partition is seeded with a store, so that its first backup has data.
run("apply", "--dir", TMP / "old1", "--shards", 8, stdin=lines([{"ops": [put(1, "message", "v")]}]))
second = start("old1", addrs[1])
need(
    within(
        10,
        lambda: (
            call("cluster", "add-partition", f"z={addrs[1]}", "--addr", addrs[0]).returncode == 0
        ),
        0.5,
    ),
    "no partition was added",
)
need(within(20, lambda: backed_up(1) == 1), "partition 1 made no backup")
time.sleep(20)
kill(first)
kill(second)

start("new0", addrs[0])
start("new1", addrs[1])
(TMP / "two.toml").write_text(
    f'cluster = "prod"\nreplicas = 1\n[zones]\nz = {json.dumps(addrs)}\n'
    + "".join(f'[[partition]]\nnodes = ["{addr}"]\n' for addr in addrs)
)
both = call("cluster", "restore", "--from", places, TMP / "two.toml", "--dry-run")
done = call("cluster", "restore", "--from", places, "--take-over")
restored = [line["partition"] for line in parse(done.stdout)]
verdict(
    both.returncode == 0 and (done.returncode != 0 or restored == [0, 1]),
    f"with backups of 2 partitions, the restore exits {done.returncode} with partitions {restored}; a topology of both gets {both.stderr.strip()!r}",
)
