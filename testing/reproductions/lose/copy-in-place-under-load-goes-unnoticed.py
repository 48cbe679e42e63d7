"""This is bug 986 while commits go on. An older copy is written over a live store by a tool
that first finds the blocks that differ, and then writes those.
The node must stop saying saved, or keep what it calls saved once the copy has ended.

`control`: no commit comes between the comparison and the writes.
"""

import os
import shutil
import sys

from rig import TMP, call, kill, lines, parse, put, serve, stop, verdict

BLOCK = 4096
store, old = TMP / "store", TMP / "old"


def save(addr: str, name: str) -> set[str]:
    keys = [f"{name}{n}" for n in range(20)]
    text = lines({"ops": [put(len(name) % 4, key, "v")]} for key in keys)
    done = call("apply", "--addr", addr, "--in-flight", 1, "--timeout", "500ms", stdin=text)
    return {key for key, it in zip(keys, parse(done.stdout), strict=False) if "root" in it}


node, addr = serve(store, "--shards", 4)
save(addr, "a")
stop(node)
shutil.copytree(store, old)
node, addr = serve(store)
save(addr, "bb")
differences = []
for source in old.rglob("*"):
    target = store / source.relative_to(old)
    if source.is_file() and target.exists() and source.name != "reserve":
        theirs, ours = source.read_bytes(), target.read_bytes()
        for at in range(0, len(theirs), BLOCK):
            if (block := theirs[at : at + BLOCK]) != ours[at : at + BLOCK]:
                differences.append((target, block, at))
if "control" not in sys.argv:
    save(addr, "dddd")
for target, block, at in differences:
    with target.open("r+b") as file:
        os.pwrite(file.fileno(), block, at)
saved = save(addr, "ccc")
kill(node)

opened = call("apply", "--dir", store, stdin=lines([{"ops": []}]))
dump = parse(call("dump", "--dir", store).stdout)
lost = saved - {line.get("key") for line in dump}
figure = f"{len(saved)} were saved after the copy, {len(lost)} cannot be read"
verdict(not lost, f"{figure}; the open exits {opened.returncode}: {opened.stderr[-200:]}")
