"""A node should stay within its memory budget plus 128 MiB however many retention rules it is sent,
or else refuse them.
"""

from rig import TMP, call, kill, lines, peak_mib, serve, verdict, within

RULES, BUDGET = 30_000, 256
store = TMP / "store"
node, addr = serve(store, "--memory", f"{BUDGET}MiB")
# Disappearing messages: one rule for each conversation that has them. The whole request is 2 MB.
rules = [
    {"op": "set_retention", "shard": 0, "keys": f"c/{n}/m/", "after": "7d"} for n in range(RULES)
]
saved = call("apply", "--addr", addr, stdin=lines([{"ops": rules}])).returncode == 0
within(10, lambda: peak_mib(node) > 900)
first = peak_mib(node)
kill(node)
node, addr = serve(store, "--memory", f"{BUDGET}MiB")
within(10, lambda: peak_mib(node) > 900)
again = peak_mib(node)
verdict(
    max(first, again) <= BUDGET + 128,
    f"{RULES} rules were {'saved' if saved else 'refused'}; with --memory {BUDGET}MiB the node took {first} MiB, "
    f"and {again} MiB after a restart with no request",
)
