"""A size that has surely lost its unit is refused (docs/reference/cli.md).

So `cluster auto --move-rate 32` fails, or a group of 10 kB still moves in 20 s.
With `control` the rate is 32MB.
"""

import sys

from pools import Pool

from rig import call, run, spawn, verdict, within

pool = Pool().form()
group = pool.group_in(0)
for n in range(10):
    run("put", *pool.at, "--group", group, "--lane", "c/9", f"m/{n}", "x" * 1000)
rate = "32MB" if "control" in sys.argv else "32"
if call("cluster", "auto", *pool.at, "--move-rate", rate).returncode:
    verdict(rate == "32", f"--move-rate {rate} was refused")
move = spawn("cluster", "move", *pool.at, "--group", group, "--to", 1)
within(20, lambda: move.poll() is not None)
verdict(
    move.poll() == 0, f"--move-rate {rate} was taken; a move of 10 kB gave {move.poll()} in 20 s"
)
