"""`append` uses no number twice, even if its key is deleted (modelling.md).

A prefix has an imported key. One more is appended and deleted, and the next must get another number.
By default both keys are deleted, after 200 other prefixes of the shard have had imports. With `moved`
the number is a time, and the group moves. With `control` neither happens.
"""

import sys

from pools import Pool

from rig import lines, run, verdict

pool, mode = Pool().form(), sys.argv[1:]
name = pool.group_in(0)
group = *pool.at, "--group", name
first = 1_800_000_000_000 if mode == ["moved"] else 50


def apply(*ops):
    return run("apply", *group, stdin=lines([{"ops": ops}]))[0]["seq"]


def put(prefix):
    return {"op": "put", "key": f"{prefix}{first:020}", "value": "v"}


def append():
    apply({"op": "append", "prefix": "m/", "value": "v"})
    return run("scan", *group, "--prefix", "m/")[0]["entries"][-1]["key"]


apply(put("m/"))
used = append()
apply({"op": "delete", "key": used})
if mode == ["moved"]:
    pool.move(name, 1)
else:
    apply(
        {"op": "delete", "key": put("m/")["key"]},
        *(put(f"o{n}/") for n in range(0 if mode else 200)),
    )
again = used in [append() for _ in range(60)]
verdict(not again, f"{used} was used again: {again}")
