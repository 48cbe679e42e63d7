"""After a purge, "make a new backup, and prune those before it" (retention.md) should leave
the erased value in no object of the place.
"""

import base64
import os
from pathlib import Path

from rig import TMP, lines, need, put, run, serve, stop, verdict

# If the manual is mended to ask for more flags, add them here.
NEW_BACKUP = ("--skip-history",)


def holders(folder: Path, secret: bytes) -> list[str]:
    return [
        str(file.relative_to(folder))
        for file in folder.rglob("*")
        if file.is_file() and secret in file.read_bytes()
    ]


def erase(name: str, is_backed_up_after_delete: bool) -> list[str]:
    store, place, secret = (
        TMP / name,
        TMP / f"{name}-place",
        os.urandom(600),
    )  # random, so that it is stored as it is
    node, addr = serve(store, "--shards", 8)
    value = {
        "op": "put",
        "shard": 1,
        "key": "secret",
        "value_base64": base64.b64encode(secret).decode(),
    }
    run("apply", "--addr", addr, stdin=lines([{"ops": [value, put(2, "other", "v")]}]))
    run("backup", "--dir", store, "--to", place)
    need(holders(place, secret), "the value cannot be seen in the first backup")
    run("delete", "--addr", addr, "--shard", 1, "secret")
    if is_backed_up_after_delete:
        run("backup", "--dir", store, "--to", place)
    run("compact", "--addr", addr, "--purge", "--shard", 1)
    need(not holders(store, secret), "the purge left the value in the store")
    run("backup", "--dir", store, "--to", place, *NEW_BACKUP)
    run("backup", "prune", "--from", place, "--keep", 1)
    stop(node)
    if is_backed_up_after_delete:
        run("restore", "--from", place, "--dir", TMP / "restored")
        return holders(TMP / "restored", secret)
    return holders(place, secret)


in_place, in_restore = erase("one", False), erase("two", True)
verdict(
    not in_place and not in_restore,
    f"after purge, backup and prune --keep 1, the value is in {in_place}; if the delete was backed up first, a restore has it in {in_restore}",
)
