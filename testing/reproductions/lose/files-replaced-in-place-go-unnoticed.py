"""An older copy's files are written over a live store's, in place and only where they differ, as
`rsync --inplace` does. The node must stop saying saved, or keep what it then calls saved.

`control`: nothing is copied. `all`: the equal files are copied too, as by `cp -r`.
"""

import shutil
import sys

from rig import TMP, call, kill, lines, parse, put, run, serve, stop, verdict

store, old = TMP / "store", TMP / "old"


def save(addr: str, name: str) -> set[str]:
    keys = [f"{name}{n}" for n in range(5)]
    text = lines({"ops": [put(len(name) % 4, key, "v")]} for key in keys)
    done = call("apply", "--addr", addr, "--in-flight", 1, "--timeout", "1s", stdin=text)
    return {key for key, it in zip(keys, parse(done.stdout), strict=False) if "root" in it}


node, addr = serve(store, "--shards", 4)
save(addr, "a")
stop(node)
shutil.copytree(store, old)
node, addr = serve(store)
save(addr, "bb")
for source in [] if "control" in sys.argv else old.rglob("*"):
    target = store / source.relative_to(old)
    if source.is_file() and source.name != "reserve":
        is_equal = target.exists() and target.read_bytes() == source.read_bytes()
        if "all" in sys.argv or not is_equal:
            shutil.copyfile(source, target)
saved = save(addr, "ccc")
kill(node)

opened = call("apply", "--dir", store, stdin=lines([{"ops": []}]))
dump = run("dump", "--dir", store) if opened.returncode == 0 else []
lost = saved - {line.get("key") for line in dump}
verdict(not lost, f"{len(saved)} were saved after the copy, {len(lost)} cannot be read")
