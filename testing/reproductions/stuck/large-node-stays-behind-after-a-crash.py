"""A lone node of 2 TB is killed under 25,000 commits a second, and more reads than it can answer.
It should refuse reads, and catch up with its commits within ten seconds.

SHARDROOT_LARGE is the command that runs `benches/large`, with `--bench`. It needs six cores and ten minutes.
"""

import json
import os
import shlex
import subprocess

from rig import BIN, need, verdict

need("SHARDROOT_LARGE" in os.environ, "this needs SHARDROOT_LARGE")
load = "--no-expiry --warmup 50s --duration 12s --reads 5 --then crash --each-second"
command = [*shlex.split(os.environ["SHARDROOT_LARGE"]), "--server", BIN, *load.split()]
done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
need(done.returncode == 0, "the benchmark failed")
lines = [json.loads(line) for line in done.stdout.splitlines()]
start = max(at for at, line in enumerate(lines) if line.get("second") == 0)
# The kill comes in the second second.
waits = [round(it["p99_ms"]) for it in lines[start + 3 : start + 12] if it["commits"] > 0]
verdict(max(waits[-3:], default=1000) < 1000, f"commits' p99 in each second since, in ms: {waits}")
