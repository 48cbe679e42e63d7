"""bench should end soon after its duration and a timeout or two when its node dies."""

import time

from rig import TMP, kill, need, serve, spawn, verdict, within

node, addr = serve(TMP / "store", "--shards", 64)
bench = spawn("bench", "--addr", addr, "--rate", 2000, "--duration", "6s")
time.sleep(3)
need(bench.poll() is None, "bench ended early")
kill(node)
began = time.monotonic()
ended = within(100, lambda: bench.poll() is not None)
verdict(
    ended,
    f"{time.monotonic() - began:.0f} s after the node died, a bench of 6 s "
    + (f"had exited with {bench.returncode}" if ended else "still ran"),
)
