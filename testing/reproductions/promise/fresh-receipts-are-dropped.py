"""The retry of a commit that was saved a moment ago must get its receipt. 20,000 clients have made
25 commits each, and fallen silent. One more then sends batches of 1,000 commits, each twice in a
row, as after a lost reply. `control` leaves out the silent clients.
"""

import sys

from rig import TMP, call, lines, need, parse, put, run, serve, verdict

node, addr = serve(TMP / "store", "--shards", 8)


def commit(client, number):
    return {"id": {"client": client, "n": number}, "ops": [put(0, "k", "v")]}


if "control" not in sys.argv:
    for number in range(1, 26):
        run(
            "apply", "--addr", addr, stdin=lines(commit(f"user-{c}", number) for c in range(20_000))
        )
lost = []
for first in range(1, 100_000, 1000):
    batch = lines(commit("api-1", number) for number in range(first, first + 1000))
    saved, again = (
        run("apply", "--addr", addr, stdin=batch),
        parse(call("apply", "--addr", addr, stdin=batch).stdout),
    )
    need(len(again) == len(saved), "answers are missing")
    lost += [second for receipt, second in zip(saved, again, strict=True) if receipt != second]
verdict(not lost, f"{len(lost)} immediate retries got no receipt {lost[:1]}")
