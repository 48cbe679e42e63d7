"""`dump --prefix` may be repeated, as when a few thousand users are moved. Such a dump of a tiny
store should not make a node take memory for each pair of a shard and a prefix. It needs only the
read role.

The node has `--memory 64MiB`, and may map 2 GiB of data, which stands in for a small machine or a
container's limit.
"""

from contextlib import suppress

from rig import TMP, lines, memory_mib, peak_mib, put, run, serve, spawn, verdict, within

SHARDS, USERS = 4096, 5000
node, addr = serve(TMP / "store", "--memory", "64MiB", wrap=["prlimit", f"--data={2 << 30}"])
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(n % SHARDS, f"u/{n}/name", "x")]} for n in range(USERS)),
)
run("dump", "--addr", addr)
before = peak_mib(node)
prefixes = [word for n in range(USERS) for word in ("--prefix", f"u/{n}/")]
dump = spawn("dump", "--addr", addr, "--timeout", "10s", *prefixes)
peak = [before]


def is_over() -> bool:
    with suppress(OSError, IndexError):
        peak.append(memory_mib(node.pid, "VmHWM"))
    return node.poll() is not None or dump.poll() is not None


within(20, is_over, 0.02)  # a dump that is only slow, or is refused, passes
fate = "lived" if node.poll() is None else f"died with {node.returncode}"
verdict(
    node.poll() is None and max(peak) < before + 256,
    f"{USERS} prefixes over {SHARDS} shards: the node went from {before} to {max(peak)} MiB, and {fate}",
)
