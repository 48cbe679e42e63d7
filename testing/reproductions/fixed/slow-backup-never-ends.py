"""A backup that cannot read a busy store within the life of one pin should still end, if it is run
again. Takes 5 minutes.
"""

import os
import subprocess
import time
from contextlib import suppress

from rig import TMP, call, need, run, serve, spawn, verdict

# About 200 MiB, so one whole read takes 70 s. The load adds 7% to the store in that time.
pin_cap, seconds = os.environ.get("PIN_CAP", "10MiB"), int(os.environ.get("WAIT_S", 240))
store, place = TMP / "store", TMP / "backups"
node, addr = serve(
    store, "--shards", 128, "--memory", "2MiB", "--history", "6MiB", "--pin-cap", pin_cap
)
call("bench", "--addr", addr, "--rate", 11000, "--duration", "40s", "--reads", 0)
seq = run("status", "--addr", addr)[0]["seq"]
need(seq >= 350_000, f"the load saved only {seq} commits, where about 440,000 are wanted")
load = spawn("bench", "--addr", addr, "--rate", 480, "--duration", f"{seconds + 60}s", "--reads", 0)
time.sleep(5)
began, tries, said = time.monotonic(), 0, ""
while (left := began + seconds - time.monotonic()) > 0:
    need(load.poll() is None, "the load ended early")
    backup = spawn(
        "backup",
        "--dir",
        store,
        "--to",
        place,
        "--skip-history",
        "--rate",
        "3MiB",
        stderr=subprocess.PIPE,
    )
    tries += 1
    with suppress(subprocess.TimeoutExpired):
        said = backup.communicate(timeout=left)[1].decode().strip()
        if backup.returncode == 0:
            run("backup", "check", "--from", place)
            verdict(
                True, f"try {tries} made a backup, after {time.monotonic() - began:.0f} s in all"
            )
        print(f"try {tries} failed after {time.monotonic() - began:.0f} s", flush=True)
verdict(False, f"no backup from {tries} tries in {seconds} s: {said}")
