"""A node should stay within `--memory` plus 128 MiB (limits.md, "Memory"), also when its values
are large.

Sixteen shards each get 36 values of 8 MiB that compress well, one commit at a time. The node is
restarted, so that the peak is that of the reads alone. Then one client asks for the first key of
each shard, 32 scans at once with a limit of 1. They may be refused as overloaded.
"""

import os

from rig import TMP, call, lines, need, parse, peak_mib, run, serve, stop, verdict

BUDGET, SHARDS = 256, 16
flags = "--memory", f"{BUDGET}MiB", "--history", 0
node, addr = serve(TMP / "store", "--shards", SHARDS, *flags)
for n in range(36 * SHARDS):
    value = os.urandom(32).hex() * (1 << 17)  # it compresses to about 32 KiB
    run("put", "--addr", addr, "--shard", n % SHARDS, f"photo/x{os.urandom(8).hex()}", stdin=value)
writing = peak_mib(node)
stop(node)

node, addr = serve(TMP / "store", *flags)
for _ in range(3):
    answers = parse(
        call(
            "apply",
            "--addr",
            addr,
            stdin=lines({"scan": {"shard": n % SHARDS, "limit": 1}} for n in range(32)),
        ).stdout
    )
    need(len(answers) == 32, "the scans had no answers")
reading = peak_mib(node)
verdict(
    max(reading, writing) <= BUDGET + 128,
    f"peaks of {writing} MiB while writing and {reading} MiB while reading; the bound is {BUDGET + 128}",
)
