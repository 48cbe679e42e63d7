"""Compacting four times as many keys with a long common prefix should take at most seven times the
CPU.
"""

import os
import random
import shutil
from pathlib import Path

from rig import TMP, call, kill, lines, need, parse, put, run, serve, verdict


def cpu_s(child):
    fields = Path(f"/proc/{child.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


took = []
for count in (20000, 80000):
    store = TMP / f"store{count}"
    node, addr = serve(store)
    ops = [put(1, "p" * 4080 + f"{random.random():.12f}", "v") for _ in range(count)]
    results = parse(
        call(
            "apply",
            "--addr",
            addr,
            stdin=lines({"ops": ops[at : at + 100]} for at in range(0, count, 100)),
        ).stdout
    )
    if results and all(result.get("error") == "invalid" for result in results):
        verdict(True, f"such keys are refused: {results[0]['message']}")
    need(
        sum("root" in result for result in results) == count // 100,
        "not all of the keys were saved",
    )
    before = cpu_s(node)
    run("compact", "--addr", addr)
    took.append(max(0.01, cpu_s(node) - before))
    print(f"{count} keys: {len(os.listdir(store / 'tables'))} tables", flush=True)
    kill(node)
    shutil.rmtree(store)
verdict(
    took[1] <= max(4, 7 * took[0]),
    f"4 times the keys take {took[1] / took[0]:.0f} times the CPU to compact: {took[0]:.1f} s and {took[1]:.1f} s",
)
