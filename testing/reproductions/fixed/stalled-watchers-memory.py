"""Watchers that stop reading should leave the node within --memory + 128 MiB."""

import base64
import os
import subprocess
import time

from rig import TMP, lines, peak_mib, put, run, serve, spawn, verdict

LIMIT = 1024 + 128
node, addr = serve(TMP / "store", "--memory", "1GiB")
value = base64.b64encode(os.urandom(6 << 20)).decode()
run("apply", "--addr", addr, stdin=lines({"ops": [put(1, f"k{n}", value)]} for n in range(12)))
before = peak_mib(node)
for _ in range(50):
    spawn("watch", "--addr", addr, "--from", 0, stdout=subprocess.PIPE)  # never read
    time.sleep(0.1)
time.sleep(5)
peak = peak_mib(node)
verdict(
    peak <= LIMIT,
    f"50 stalled watchers of 8 MiB commits take the node from {before} to {peak} MiB, against a limit of {LIMIT}",
)
