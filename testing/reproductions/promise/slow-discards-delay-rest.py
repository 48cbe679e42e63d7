"""A node should be at rest 38 s after its load, also on a disk that is slow to take space back.

From the end of the load, each `ftruncate` takes 15 ms, as on a busy disk that discards. Needs
strace.
"""

import subprocess
import time

from rig import TMP, cleanup, kill, need, serve, spawn, verdict, within

store = TMP / "store"
node, addr = serve(store, "--shards", 4096)
load = spawn("bench", "--addr", addr, "--rate", 10000, "--duration", "150s")


def booked():
    sizes = [log.stat() for log in (store / "logs").iterdir()]
    return sum(it.st_blocks * 512 > it.st_size + (64 << 10) for it in sizes)


def written():
    with open(f"/proc/{node.pid}/io") as counts:
        return int(counts.read().split("\nwrite_bytes:")[1].split()[0])


time.sleep(5)
need(within(120, lambda: booked() > 3500, 1), "too few logs have space booked")
delay = ["-e", "trace=ftruncate", "-e", "inject=ftruncate:delay_enter=15ms"]
kill(load)
tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *delay, f"-p{node.pid}"])
cleanup.callback(kill, tracer)
ended = time.time()
time.sleep(38)
before = written()
time.sleep(5)
last = max(it.stat().st_mtime for it in (store / "manifests").iterdir()) - ended
verdict(
    written() == before,
    f"{written() - before} bytes were written from 38 s after the load; {booked()} logs are still "
    f"booked; the last checkpoint was at second {last:.0f}",
)
