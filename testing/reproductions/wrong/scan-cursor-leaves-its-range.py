"""A scan should give only keys of its range, whatever cursor it is resumed from, or else be
invalid. A service hands cursors to its users and takes them back, as Lanternpost's `history` does,
so a cursor must not open other users' keys.

It needs the Python client.
"""

from contextlib import suppress

from rig import TMP, cleanup, serve, verdict
from shardroot import Client, Commit, Invalid, Scan

_, addr = serve(TMP / "store", "--shards", 1)
client = cleanup.enter_context(Client(addr))
for chat in ("ada+bob", "eve+max", "yan+zoe"):
    client.commit(Commit().append(0, f"c/{chat}/m/", f"for {chat} only"))

strays = []
for reverse, cursor in ((False, b""), (False, b"c/ada"), (True, b"\xff")):
    with suppress(Invalid):
        page = client.scan(Scan.prefix(0, "c/eve+max/m/", reverse=reverse, limit=20).resume(cursor))
        strays += [
            entry.value.decode()
            for entry in page.entries
            if not entry.key.startswith(b"c/eve+max/m/")
        ]
verdict(not strays, f"scans of the prefix c/eve+max/m/ also gave: {strays}")
