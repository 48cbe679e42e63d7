"""A read error counts as damage only while the file system works (bug 465), and failures.md has one
remedy for a failing disk and another for damage. A lone node's ext4 shuts down under readers. No file
is harmed, so nothing may say that one is damaged and needs a restore.
With `control` the file system stays up.
"""

import sys

from rig import TMP, call, fill, kill, need, run, serve, system, verdict, volume

from harness import disks

disk = volume("disk", "ext4", "256M")
node, addr = serve(disk / "store", "--memory", "16MiB", "--shards", 8)
fill(addr, list(range(3000)), 8)


def errors(keys: range) -> list[str]:
    return [
        call("get", "--addr", addr, "--timeout=1s", "--shard", key % 8, f"k{key:07}").stderr
        for key in keys
    ]


need(not any(errors(range(8))), "the reads that open the tables failed")
if "control" not in sys.argv:
    disks.shut_down(disk)
failed = errors(range(200, 208))
need(any(failed) or "control" in sys.argv, "no read reached the disk")
kill(node)
system("umount", disk)
system("mount", "-o", "loop", TMP / "disk.img", disk)
need(run("verify", "--dir", disk / "store")[-1]["damaged"] == 0, "a file was harmed")
claims = [it for it in failed if "is damaged" in it]
claims += [it for it in (TMP / "serve.log").read_text().splitlines() if "found damage" in it]
verdict(not claims, f"{len(claims)} claims of damage in a sound store {claims[:1]}")
