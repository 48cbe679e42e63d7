"""A store whose own puts reach a disk quota should still take deletes, free their space, and take
puts again.

`statvfs` does not show a user's quota or a btrfs qgroup, so the store only meets EDQUOT. Needs root
and btrfs-progs.
"""

import os

from isolation import isolate

isolate()
import base64
import random
import shutil
import time

from rig import TMP, Json, call, lines, need, parse, put, serve, system, verdict, volume

SHARDS = 64
need(shutil.which("mkfs.btrfs"), "this needs btrfs-progs")
disk = volume("disk", "btrfs", "3g")
system("btrfs", "quota", "enable", disk)
system("btrfs", "qgroup", "limit", "200m", disk)
user = random.randrange(200_000, 300_000)
os.chown(disk, user, user)
node, addr = serve(
    disk / "store",
    "--shards",
    SHARDS,
    wrap=["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"],
)


def send(requests: list[Json]) -> list[Json]:
    return parse(
        call(
            "apply", "--addr", addr, "--in-flight", 32, "--timeout", "1s", stdin=lines(requests)
        ).stdout
    )


failures = 0
for start in range(0, 60_000, 200):
    answers = send(
        [
            {"ops": [put(n % SHARDS, f"k{n}", base64.b64encode(os.urandom(6000)).decode())]}
            for n in range(start, start + 200)
        ]
    )
    failures = 0 if any("seq" in answer for answer in answers) else failures + 1
    if failures == 2:
        break
    time.sleep(3 * failures)
need(failures == 2, "the quota was never reached")

left, deadline = list(range(SHARDS)), time.monotonic() + 45


def takes_puts():
    return "seq" in send([{"ops": [put(0, "new", "v" * 100_000)]}])[0]


while time.monotonic() < deadline and (left or not takes_puts()):
    answers = send(
        [
            {"ops": [{"op": "delete_range", "shard": shard, "start": "k", "end": "l"}]}
            for shard in left
        ]
    )
    left = [shard for shard, answer in zip(left, answers, strict=True) if "seq" not in answer]
    time.sleep(3)
log = sum(segment.stat().st_blocks for segment in (disk / "store/commits").iterdir()) >> 11
failed = (TMP / "serve.log").read_text().count("a checkpoint failed")
verdict(
    not left and takes_puts(),
    f"{len(left)} of {SHARDS} deletes still fail, the commit log takes {log} MiB of the 200, "
    f"the reserve is {'there' if (disk / 'store/reserve').exists() else 'gone'}, and {failed} checkpoints have failed",
)
