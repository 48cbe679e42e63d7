"""`append` uses no number twice, even if its key is deleted (modelling.md).

In a plain store, a prefix has an imported key. One more is appended, both are deleted, and 200 other
prefixes of the shard get imports. With `control` they get none.
"""

import sys

from rig import TMP, lines, put, run, serve, verdict

_, addr = serve(TMP / "store", "--shards", 4)


def apply(*ops):
    return run("apply", "--addr", addr, stdin=lines([{"ops": ops}]))[0]


def append():
    return apply({"op": "append", "shard": 0, "prefix": "m/", "value": "v"})["appended"][0]


apply(put(0, f"m/{50:020}", "v"))
used = append()
apply(
    *({"op": "delete", "shard": 0, "key": key} for key in (f"m/{50:020}", used)),
    *(put(0, f"o{n}/{50:020}", "v") for n in range(0 if "control" in sys.argv else 200)),
)
again = used in [append() for _ in range(60)]
verdict(not again, f"{used} was used again: {again}")
