"""`watch --since` should refuse a time that dates went back over, offer both starts, and answer for
any other time.

The clock is an hour ahead for commits 3 and 4. The node that takes them is SHARDROOT_RELEASED if
that is set, and then this one. It needs a C compiler.
"""

import os
import re
import time
from datetime import UTC, datetime

import rig
from rig import BIN, TMP, call, parse, run, serve, stop, verdict

from harness.clock import Clock

clock = Clock(TMP)


def watch(*args):
    """The seqs that it prints, or those of each start that its refusal offers."""
    done = call("watch", "--no-follow", *args)
    if done.returncode == 0:
        return [it["seq"] for it in parse(done.stdout)]
    starts = re.findall(r"--from (\S+)", done.stderr + done.stdout)[:2]
    return [watch(*args[:2], "--from", start) for start in starts]


wrong = []
for n, writer in enumerate({BIN, os.environ.get("SHARDROOT_RELEASED", BIN)}):
    rig.BIN, store, times = writer, TMP / f"store{n}", []
    node, addr = serve(store, "--shards", 8, wrap=clock.wrap)
    for shift in [0, 0, 3600, 3600, 0, 0, 0, 0, 0, 0]:
        clock.shift(shift)
        run("put", "--addr", addr, "--shard", 1, "k", "v")
        times.append(time.time())
        time.sleep(0 if shift else 1)
    stop(node)
    rig.BIN = BIN
    node, addr = serve(store)
    run("put", "--addr", addr, "--shard", 1, "k", "v")
    time.sleep(1)
    for since, expected in [
        (times[0], list(range(2, 12))),
        (times[-1], [list(range(3, 12)), [11]]),
        (times[-1] + 7200, []),
    ]:
        for target in (("--addr", addr), ("--dir", store)):
            found = watch(*target, "--since", datetime.fromtimestamp(since, UTC).isoformat())
            if found != expected:
                wrong.append(f"{target[0]} gave {found} for {expected}")
verdict(not wrong, f"{len(wrong)} wrong answers: {wrong}")
