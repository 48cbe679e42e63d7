"""`cluster up` must bring its cluster back after a partition has been retired. With `control` none
is.
"""

import os
import subprocess
import sys

from rig import TMP, need, next_line, run, spawn, stop, verdict, within

flags = ("--partitions", 2, "--replicas", 1, "--groups", "--shards", 16, "--history", "1s")
command = ("cluster", "up", "--dir", TMP / "c", *flags)
up = spawn(*command, stdout=subprocess.PIPE)
stays, goes = next_line(up)["nodes"]
run("cluster", "auto", "--addr", stays["addr"], "--linger", "0s")
if "control" not in sys.argv:
    run("cluster", "retire", "--addr", stays["addr"], "--partition", 1)
    need(within(120, lambda: not os.path.exists(f"/proc/{goes['pid']}/fd/0")), "its node goes on")
stop(up)
with (TMP / "up.log").open("w") as log:
    is_up = next_line(spawn(*command, stdout=subprocess.PIPE, stderr=log))
verdict(is_up, "it came back" if is_up else (TMP / "up.log").read_text())
