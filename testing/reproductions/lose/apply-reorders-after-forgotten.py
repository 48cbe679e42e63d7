"""`apply --dir` should apply its commits in line order, also after a line whose identity the store
has forgotten.

No fault and no setting. A store has had 40,000 client names that send `since`, as cli.md advises,
so it has forgotten the first ones. A second `apply` has ordinary lines with no identity: each adds
to a counter, or else only puts, and each puts its own number under `latest`. One line in a hundred
repeats one of the old commits, and is rightly answered `unknown`. With `control` those lines repeat
recent commits, which the store remembers.
"""

import itertools
import shutil
import sys

from rig import TMP, Json, call, lines, need, parse, put, run, verdict

control = sys.argv[1:] == ["control"]
NAMES, LINES, SHARDS, RUNS = 40_000, 8_000, 512, 15


def old(n: int) -> Json:
    return {
        "id": {"client": f"user-{n}", "n": 1, "since": n},
        "ops": [put(n % SHARDS, f"message/{n}", "hello")],
    }


def line(n: int) -> Json:
    if n % 100 == 0:
        return old(NAMES - 1 - n // 100 if control else n // 100)
    return {
        "ops": [{"op": "add", "shard": n // 16 % SHARDS, "key": "unread", "by": 1}] * (n % 16 == 1)
        + [put(0, "latest", str(n))]
    }


first = TMP / "first"
run("apply", "--dir", first, "--shards", SHARDS, stdin=lines(map(old, range(NAMES))))
text, disordered = lines([*map(line, range(LINES)), {"get": {"shard": 0, "key": "latest"}}]), []
for _attempt in range(RUNS):
    store = TMP / "store"
    shutil.copytree(first, store)
    *results, latest = parse(call("apply", "--dir", store, stdin=text).stdout)
    need(
        len(results) == LINES
        and all(("seq" in it) == (control or n % 100 > 0) for n, it in enumerate(results)),
        "a line ended unexpectedly",
    )
    saved = [(n + 1, it["seq"]) for n, it in enumerate(results) if n % 100]
    if swap := next((pair for pair in itertools.pairwise(saved) if pair[0][1] > pair[1][1]), None):
        disordered.append((latest["value"] != str(LINES - 1), swap, latest["value"]))
    shutil.rmtree(store)
if not disordered:
    verdict(True, f"in {RUNS} runs all lines applied in order")
_, ((earlier, earlier_seq), (later, later_seq)), value = max(disordered)
verdict(
    False,
    f"{len(disordered)} of {RUNS} runs were out of order. In one, line {earlier} has seq {earlier_seq} and line {later} has {later_seq}; "
    f"the last line put {LINES - 1} under `latest`, which holds {value}",
)
