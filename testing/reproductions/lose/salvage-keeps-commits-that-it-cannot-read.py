"""Power fails under load, and a sector of the commit log is then garbled, in a record that the last
checkpoint covers and still relies on. After `salvage` the store must go on from a root that it has.

`control`: the sector is in a record after the checkpoint.
Only 0.4.0 leaves a lone store so. SHARDROOT_0_4 names its binary, which takes the load.
"""

import os
import re
import sys

import rig
from rig import TMP, call, fill, kill, lines, mount, need, parse, put, run, serve, verdict, volume

from harness import disks, launch

need("SHARDROOT_0_4" in os.environ, "this needs the binary of 0.4.0")
new, rig.BIN = rig.BIN, os.environ["SHARDROOT_0_4"]
place = volume("disk", "ext4", "8G")
store = place / "store"
old = lines([{"ops": [put(shard, "old", "v") for shard in range(256)]}])
run("apply", "--dir", store, "--shards", 256, stdin=old)
run("compact", "--dir", store)
node, addr = serve(store, "--history", "1h,2GiB", "--memory", "128MiB")
manifest = max(store.glob("manifests/*.manifest"))
for start in range(0, 20_000, 1000):
    fill(addr, list(range(start, start + 1000)), 256)
    if max(store.glob("manifests/*.manifest")) > manifest:
        break
last = start + 1001
kill(node)
rig.BIN = new
disks.shut_down(place)
launch.system("umount", place)
mount("disk", "-o", "loop", TMP / "disk.img")

for segment in sorted((store / "commits").glob("*.commits"), reverse=True):
    file, at = os.open(segment, os.O_RDWR), 512
    sound = os.pread(file, 512, at)
    os.pwrite(file, os.urandom(512), at)
    offer = re.search(r"go on from seq (\d+)", call("salvage", "--dir", store).stderr)
    if offer and (int(offer[1]) < last if "control" in sys.argv else "further" in offer.string):
        break
    os.pwrite(file, sound, at)
else:
    need(False, "no such record was found")

salvage = ("salvage", "--dir", store, "--accept-data-loss")
unasked = parse(call(*salvage).stdout)
if unasked and unasked[0]["setbacks"]:
    verdict(False, "salvage kept commits in part, unasked")
[kept] = unasked or run(*salvage, "--accept-partial-commits")
run("apply", "--dir", store, stdin=lines([{"ops": []}]))
gets = lines({"get": {"shard": shard, "key": "old"}} for shard in range(256))
read = sum(it.get("value") == "v" for it in parse(call("apply", "--dir", store, stdin=gets).stdout))
figure = f"salvage kept seq {kept['seq']} of {last}, with {len(kept['setbacks'])} setbacks"
verdict(read == 256, f"{figure}; {read} of 256 older keys read")
