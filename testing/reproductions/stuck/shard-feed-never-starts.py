"""A feed of one shard that is far behind should make progress within its timeout, and should not
hold up other feeds and dumps. Needs 2 GB in TMPDIR.
"""

import subprocess
import time

from rig import TMP, kill, need, next_line, run, serve, spawn, verdict

COMMITS = 1_500_000  # a minute at 25,000 a second. The timeout is cut from 30 s to 1 s to match
store = TMP / "store"
seq = 0
while seq < COMMITS:
    run(
        "bench",
        "--dir",
        store,
        "--create",
        "--history",
        "4GiB",
        "--workload",
        "even",
        "--peak",
        "--duration",
        "3s",
    )
    seq = run("status", "--dir", store)[0]["seq"]
node, addr = serve(store, "--history", "4GiB")


def watch(*flags):
    return spawn("watch", "--addr", addr, *flags, stdout=subprocess.PIPE)


whole = watch("--from", 0, "--timeout", "1s")
need(next_line(whole), "the feed of all shards gave no line in 1 s either")
kill(whole)

live = watch("--from", seq)
time.sleep(1)
behind = [
    watch("--from", 0, "--shard", 70 + n, "--timeout", "1s" if n == 0 else "60s") for n in range(5)
]
time.sleep(0.5)
run("put", "--addr", addr, "--shard", 1, "k", "v")
began = time.monotonic()
need(next_line(live), "the live feed ended")
waited = time.monotonic() - began
has_started = next_line(behind[0]) is not None
verdict(
    has_started and waited < 1,
    f"{seq} commits behind, a feed of one shard {'starts' if has_started else 'times out'} with --timeout 1s; "
    f"beside such feeds, one that had caught up waits {waited:.1f} s for a new commit",
)
