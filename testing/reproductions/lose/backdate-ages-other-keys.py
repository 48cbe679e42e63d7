"""A backdate should age only its commit's puts from `first` through `last`. The commit's other puts
are new, and must not expire early.
"""

import time

from rig import TMP, Json, lines, need, put, run, serve, verdict, within


def moved(first: str, last: str) -> list[Json]:
    old = {"op": "backdate", "shard": 0, "of_shard": 1, "first": first, "last": last, "age": "40d"}
    return [put(1, first, "old"), put(1, last, "old"), old]


def keys() -> list[str]:
    return [
        entry["key"]
        for entry in run("apply", "--addr", addr, stdin=lines([{"scan": {"shard": 1}}]))[0][
            "entries"
        ]
    ]


node, addr = serve(TMP / "store", "--shards", 8)
NEW = "c/5/m/new"
run(
    "apply",
    "--addr",
    addr,
    stdin=lines(
        [
            {"ops": moved("c/1/m/1", "c/7/m/1")},
            {"ops": [*moved("c/9/m/1", "c/9/m/2"), put(1, NEW, "written just now")]},
        ]
    ),
)
dumped = {
    entry["key"]: entry.get("age_s", 0)
    for entry in run("dump", "--addr", addr, "--ages")[1:]
    if "key" in entry
}
run("retention", "set", "--addr", addr, "--keys", "c/*/m/", "--after", "30d")
need(within(20, lambda: set(keys()) <= {NEW}), "the old keys did not expire")
time.sleep(2)
verdict(
    keys() == [NEW] and dumped[NEW] < 3600,
    f"a key put seconds ago, outside its commit's backdate: dumped as {dumped[NEW] / 86400:.0f} days old; "
    f"under a rule of 30 days the keys left are {keys()}",
)
