"""A Python read that a node turns away as overloaded should be tried again, or end as
`Unavailable`. The bare `Error` is for a node that has failed, as on damage, and is not in the
manual's table. Default settings. It needs the Python client.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import shardroot
from rig import TMP, cleanup, serve, verdict

_, addr = serve(TMP / "store", "--shards", 8)
client = cleanup.enter_context(shardroot.Client(addr))
client.commit(shardroot.Commit().put(1, "photo", os.urandom(8 << 20)))


def get(_: int) -> str:
    try:
        with suppress(shardroot.Unavailable):
            client.get(1, "photo")
    except shardroot.Error as error:
        return repr(error)
    return ""


with ThreadPoolExecutor(32) as threads:
    errors = list(filter(None, threads.map(get, range(128))))
verdict(not errors, f"{len(errors)} of 128 gets from 32 threads failed for good: {errors[:1]}")
