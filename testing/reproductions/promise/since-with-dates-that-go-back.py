"""`watch --since T` should start after the last commit dated at or before T, also after a node's
clock was stepped back.

Starting before the first commit dated after T would do too, since that skips nothing. It needs a C
compiler.
"""

from rig import TMP, need, run, serve, verdict

from harness.clock import Clock

clock = Clock(TMP)
store = TMP / "store"
node, addr = serve(store, "--shards", 8, wrap=clock.wrap)
for seconds, commits in (
    (0, 3),
    (60, 3),
    (0, 11),
    (60, 10),
    (0, 3),
):  # as when a leader whose clock is ahead comes and goes
    clock.shift(seconds)
    for _ in range(commits):
        run("put", "--addr", addr, "--shard", 1, "k", "v")
feed = run("watch", "--addr", addr, "--from", 0, "--no-follow")
need(len(feed) == 30, "no feed")
wrong = []
for date in (change["time"] for change in feed):
    stated = max(change["seq"] for change in feed if change["time"] <= date)
    safe = min((change["seq"] - 1 for change in feed if change["time"] > date), default=len(feed))
    got = len(feed) - len(run("watch", "--addr", addr, "--since", date, "--no-follow"))
    wrong += [(got, stated, safe)] * (got not in (stated, safe))
verdict(
    not wrong,
    f"{len(wrong)} of 30 dates started at neither place; (started after, as stated, skipping nothing): {wrong}",
)
