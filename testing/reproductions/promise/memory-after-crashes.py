"""A node should stay within --memory plus 128 MiB (limits.md), also when it is killed again
and again under load.
"""

from rig import TMP, free_addrs, kill, need, peak_mib, run, serve, spawn, verdict, within

BUDGET = 128
store, addr = TMP / "store", free_addrs(1)[0]
flags = "--memory", f"{BUDGET}MiB", "--history", "100MiB", "--fsync-delay", "4ms"
node, _ = serve(store, *flags, listen=addr)
load = spawn("bench", "--addr", addr, "--rate", 40000, "--reads", 0.3, "--duration", "70s")
peaks: list[int] = []
while load.poll() is None and max(peaks, default=0) < 1.3 * (BUDGET + 128):
    within(3 if len(peaks) % 8 < 7 else 6, lambda: load.poll() is not None, 0.2)
    peaks.append(peak_mib(node))
    kill(node)
    node, _ = serve(store, *flags, listen=addr)
need(run("status", "--addr", addr)[0]["seq"] > 200_000, "too few commits were saved")
verdict(
    max(peaks) <= BUDGET + 128, f"peak MiB in each life, where {BUDGET + 128} are promised: {peaks}"
)
