"""A `delete_range` whose `before_seq` is null should be invalid, as a forgotten `end` is. It should
not delete the newest keys too. Nor should a commit whose `if` or `id` is null run as if it had
none. `jq` prints null for any field that is missing or misspelled.

With `control` the three fields have the values that were meant.
"""

import sys

from rig import TMP, call, lines, put, run, serve, verdict


def meant(value):
    return value if sys.argv[1:] == ["control"] else None


_, addr = serve(TMP / "store", "--shards", 8)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(0, key, "saved")]} for key in ("m/old", "m/new", "owner")),
)
once = {
    "id": meant({"client": "job", "n": 1}),
    "ops": [{"op": "add", "shard": 0, "key": "paid", "by": 1}],
}
done = call(
    "apply",
    "--addr",
    addr,
    stdin=lines(
        [
            {
                "ops": [
                    {
                        "op": "delete_range",
                        "shard": 0,
                        "start": "m/",
                        "end": "m0",
                        "before_seq": meant(2),
                    }
                ]
            },
            {
                "if": meant([{"shard": 0, "key": "owner", "absent": True}]),
                "ops": [put(0, "owner", "replaced")],
            },
            once,
            once,
        ]
    ),
)
found = {entry["key"]: entry["value"] for entry in run("dump", "--addr", addr)[1:]}
verdict("m/new" in found, f"apply exited {done.returncode}, and the store has {found}")
