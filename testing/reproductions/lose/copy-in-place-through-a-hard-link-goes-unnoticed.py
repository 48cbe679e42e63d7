"""This is bug 986 again. An older commit log is written over a live one through a hard link, as
when a `cp -al` snapshot is refreshed in place. The node must stop, or keep what it calls saved.

`control`: it is written through the store's own name.
"""

import os
import sys

from rig import TMP, call, kill, lines, parse, put, serve, verdict

store = TMP / "store"


def save(name: str) -> set[str]:
    keys = [f"{name}{n}" for n in range(10)]
    text = lines({"ops": [put(1, key, "v")]} for key in keys)
    done = call("apply", "--addr", addr, "--in-flight", 1, "--timeout", "1s", stdin=text)
    return {key for key, it in zip(keys, parse(done.stdout), strict=False) if "root" in it}


node, addr = serve(store, "--shards", 4)
save("first")
[segment] = [it for it in store.glob("commits/*.commits") if b"first9" in it.read_bytes()]
older = segment.read_bytes()
os.link(segment, TMP / "snapshot")
save("second")
with (segment if "control" in sys.argv else TMP / "snapshot").open("r+b") as file:
    file.write(older)
saved = save("third")
kill(node)
opened = call("apply", "--dir", store, stdin=lines([{"ops": []}]))
lost = saved - {line.get("key") for line in parse(call("dump", "--dir", store).stdout)}
figure = f"{len(saved)} were saved after the copy, {len(lost)} cannot be read"
verdict(not lost, f"{figure}; the open exits {opened.returncode}: {opened.stderr[-200:]}")
