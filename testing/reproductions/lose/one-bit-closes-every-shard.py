"""No damage to one file of a closed or a killed lone store may make a distant shard unreadable. Only
for more than a bit in the commit log may the store ask for `salvage` first. The control harms none.
"""

import random
import shutil
from collections.abc import Callable
from pathlib import Path

from rig import TMP, call, kill, lines, need, parse, put, run, serve, stop, verdict


def overwrite(file: Path, at: int, change: Callable[[bytes], bytes]) -> None:
    with file.open("r+b") as opened:
        new = change(opened.read(512)[at:])
        opened.seek(at)
        opened.write(new)


HARMS: dict[str, Callable[[Path], object]] = {
    "bit": lambda file: overwrite(file, 10, lambda old: bytes(byte ^ 1 for byte in old[:1])),
    "sector": lambda file: overwrite(file, 0, lambda old: random.Random(1).randbytes(len(old))),
    "emptied": lambda file: file.write_bytes(b""),
    "removed": Path.unlink,
}


def works(store: Path) -> bool:
    got = call("get", "--dir", store, "--shard", 4032, "k")
    is_read = not got.returncode and parse(got.stdout)[0]["value"] == "v"
    return is_read and not call("put", "--dir", store, "--shard", 4032, "new", "v").returncode


failed, tried = [], 0
for end in (stop, kill):
    store, copy = TMP / end.__name__, TMP / "copy"
    run("apply", "--dir", store, stdin=lines({"ops": [put(n, "k", "v")]} for n in (0, 64, 4032)))
    node, addr = serve(store, "--history", "1h")
    run("compact", "--addr", addr, "--shard", 0)
    for n in range(3):
        run("put", "--addr", addr, "--shard", 0, "k", n)
    end(node)
    (store / "reserve").write_bytes(bytes(512))  # It is slow to copy, and holds nothing.
    files = [it.relative_to(store) for it in store.rglob("*") if it.is_file()]
    need(works(shutil.copytree(store, copy, dirs_exist_ok=True)), "the control failed")
    shutil.rmtree(copy)
    for file in (it for it in files if not it.name.startswith("04032")):
        for name, harm in HARMS.items():
            harm(shutil.copytree(store, copy) / file)
            if file.parent.name == "commits" and name != "bit":
                call("salvage", "--dir", copy, "--accept-data-loss")
            failed += [] if works(copy) else [f"{file} ({name}, {end.__name__})"]
            tried += 1
            shutil.rmtree(copy)
verdict(not failed, f"{len(failed)} of {tried} harms close shard 4032: {failed[:4]}")
