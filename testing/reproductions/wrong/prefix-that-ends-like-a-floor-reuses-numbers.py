"""`append` counts on from the highest number that its prefix has had (modelling.md).

The prefix ends in `!floor-`, which no document reserves. With `control` it ends in `/floor-`.
"""

import sys

from rig import TMP, lines, put, run, serve, verdict

PREFIX = "hotel/floor-" if "control" in sys.argv else "hotel!floor-"
_, addr = serve(TMP / "store", "--shards", 4)


def apply(*ops):
    return run("apply", "--addr", addr, stdin=lines([{"ops": ops}]))[0]


def append():
    return apply({"op": "append", "shard": 0, "prefix": PREFIX, "value": "v"})["appended"][0]


apply(put(0, loaded := f"{PREFIX}{50:020}", "v"))
used = append()
apply(*({"op": "delete", "shard": 0, "key": key} for key in (loaded, used)))
again = used in [append() for _ in range(60)]
verdict(not again, f"{used} was used again: {again}")
