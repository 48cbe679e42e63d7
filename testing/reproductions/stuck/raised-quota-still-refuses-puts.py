"""A partition whose nodes reached their disk quotas should take puts again by itself once the
quotas are raised.

Each node has a btrfs qgroup of 150 MiB. `control` has no quota. Needs root and btrfs-progs.
"""

import os
import sys

from isolation import isolate

isolate()
import base64
import random
import shutil
import time

from rig import (
    TMP,
    Cluster,
    Json,
    call,
    free_mib,
    lines,
    mount,
    need,
    parse,
    put,
    spawn,
    system,
    verdict,
    volume,
    within,
)

control = "control" in sys.argv
need(shutil.which("mkfs.btrfs"), "this needs btrfs-progs")
image = mount("backing", "-t", "tmpfs", "-o", "size=2g", "none") / "image"
disk = volume("disk", "btrfs", "4g", image=image)
system("btrfs", "quota", "enable", disk)
volumes, user = [disk / f"v{n}" for n in range(3)], random.randrange(200_000, 300_000)
for subvolume in volumes:
    system("btrfs", "subvolume", "create", subvolume)
    system("btrfs", "qgroup", "limit", "none" if control else "150m", subvolume)
    os.chown(subvolume, user, user)


class Limited(Cluster):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            self.children[n] = spawn(
                "serve",
                "--cluster",
                TMP.name,
                "--dir",
                self.dirs[n],
                "--listen",
                self.addrs[n],
                wrap=["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"],
            )


cluster = Limited(dirs=[subvolume / "store" for subvolume in volumes]).form()


def send(requests: list[Json]) -> list[Json]:
    return parse(
        call(
            "apply",
            "--addr",
            cluster.addr,
            "--in-flight",
            16,
            "--timeout",
            "2s",
            stdin=lines(requests),
        ).stdout
    )


failures = 0
for start in range(0, 1500 if control else 6000, 50):
    answers = send(
        [
            {"ops": [put(n % 8, f"k{n}", base64.b64encode(os.urandom(45000)).decode())]}
            for n in range(start, start + 50)
        ]
    )
    failures = 0 if any("seq" in answer for answer in answers) else failures + 1
    if failures == 3:
        break
    time.sleep(2 * failures)
need(control or failures == 3, "the quota was never reached")
time.sleep(12)  # The last checkpoint.

for subvolume in volumes:
    system("btrfs", "qgroup", "limit", "none", subvolume)
answers, began = [], time.monotonic()


def takes_puts():
    return answers.extend(send([{"ops": [put(0, "new", "v")]}])) or (
        answers and "seq" in answers[-1]
    )


if within(40, takes_puts, 1):
    verdict(True, f"puts are taken {time.monotonic() - began:.0f} s after the quotas were lifted")
print(cluster.problems())
refusal = answers[-1:]
send([{"ops": [{"op": "delete", "shard": 0, "key": "absent"}]}])
print("after a delete of an absent key, puts are taken:", within(10, takes_puts, 1))
verdict(
    False,
    f"40 s after the quotas were lifted, with {free_mib(disk)} MiB free, a put gets {refusal}",
)
