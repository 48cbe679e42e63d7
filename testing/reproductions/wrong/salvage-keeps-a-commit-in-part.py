"""Each commit writes one key to four shards. Power fails under load, and a sector of the commit log
is then garbled. Whatever `salvage` keeps, each key must be in all four shards or in none.

It tries a record in each segment, and takes one that sets single shards back, if there is any.
`log`: a node is killed, and both its last record and a large part of an earlier commit are garbled.
`control`: only that record is.
"""

import os
import sys
from collections import Counter
from pathlib import Path

from rig import TMP, call, kill, lines, mount, need, put, run, serve, verdict, volume

from harness import disks, launch

WIDTH, SECTOR = 4, 512


def save(addr: str, numbers: range, size: int) -> None:
    def ops(n: int) -> list[dict]:
        return [put((n + 64 * part) % 256, f"k{n}", "v" * size) for part in range(WIDTH)]

    run("apply", "--addr", addr, stdin=lines({"ops": ops(n)} for n in numbers))


def swap(path: Path, at: int, sector: bytes) -> bytes:
    with path.open("r+b") as file:
        old = os.pread(file.fileno(), SECTOR, at)
        os.pwrite(file.fileno(), sector, at)
    return old


def offer_without(segment: Path) -> str:
    sound = swap(segment, SECTOR, os.urandom(SECTOR))
    offer = call("salvage", "--dir", store).stderr
    swap(segment, SECTOR, sound)
    return offer


if "log" in sys.argv or "control" in sys.argv:
    store = TMP / "store"
    node, addr = serve(store, "--shards", 256, "--carry-limit", "1KiB")
    for n, size in enumerate([10, 5000, 10, 10]):
        save(addr, range(256 * n, 256 * n + 1), size)
    kill(node)
    swap(min(store.glob("commits/*.commits")), 3 * 4096, os.urandom(SECTOR))
    if "log" in sys.argv:
        swap(min(store.glob("logs/*.log")), SECTOR, os.urandom(SECTOR))
else:
    place = volume("disk", "ext4", "8G")
    store = place / "store"
    node, addr = serve(store, "--shards", 256, "--history", "1h,2GiB", "--memory", "128MiB")
    manifest = max(store.glob("manifests/*.manifest"))
    for start in range(0, 40_000, 1000):
        is_checkpointed = max(store.glob("manifests/*.manifest")) > manifest
        save(addr, range(start, start + 1000), 4000)
        if is_checkpointed:
            break
    kill(node)
    disks.shut_down(place)
    launch.system("umount", place)
    mount("disk", "-o", "loop", TMP / "disk.img")
    offers = {it: offer_without(it) for it in sorted(store.glob("commits/*.commits"))}
    needed = [segment for segment, offer in offers.items() if "go on from" in offer]
    need(needed, "the store needs no record")
    swap(max(needed, key=lambda it: "further back" in offers[it]), SECTOR, os.urandom(SECTOR))

run("salvage", "--dir", store, "--accept-data-loss")
run("apply", "--dir", store, stdin=lines([{"ops": []}]))
copies = Counter(line["key"] for line in run("dump", "--dir", store) if "key" in line)
torn = sum(count != WIDTH for count in copies.values())
verdict(not torn, f"{torn} of the {len(copies)} commits that were kept lack a part")
