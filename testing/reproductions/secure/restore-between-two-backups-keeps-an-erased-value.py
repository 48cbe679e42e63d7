"""A store that is restored to a root after an erasure has the value in no file, once its history has passed.

The root lies between two backups, and the first has the value. With `control` it is the second's own root.
"""

import base64
import os
import sys

from rig import TMP, need, run, serve, verdict, within

SECRET = base64.b64encode(os.urandom(30))


def holders(store):
    found = []
    for path in store.rglob("*"):
        try:
            found += [str(path.relative_to(store))] * (SECRET in path.read_bytes())
        except OSError:
            continue
    return found


store, place, restored = TMP / "store", TMP / "place", TMP / "restored"
_, addr = serve(store, "--shards", 8)
at = "--addr", addr
run("put", *at, "--shard", 0, "secret", SECRET.decode())
run("compact", *at)
run("backup", "--dir", store, "--to", place)
run("delete", *at, "--shard", 0, "secret")
run("compact", *at)
between, last = (run("put", *at, "--shard", 1, "k", it)[0]["seq"] for it in "ab")
run("backup", "--dir", store, "--to", place)

seq = last if "control" in sys.argv else between
run("restore", "--from", place, "--seq", seq, "--dir", restored)
_, addr = serve(restored, "--history", "2s")
need(run("get", "--addr", addr, "--shard", 0, "secret")[0]["value"] is None, "it was not deleted")
within(10, lambda: not holders(restored), 0.5)
verdict(not holders(restored), f"the value is in {holders(restored)}")
