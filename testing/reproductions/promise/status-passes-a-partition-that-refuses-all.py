"""`cluster status --check` should fail while a partition refuses every commit for a bad disk (P69).

No file can be made in a lone partition's `tables` (`chattr +i`), and 60 MB are put. With `control` the
folder is sound. Needs root, a mount namespace of its own, mkfs.ext4 and chattr.
"""

import base64
import os
import sys
import time

from rig import TMP, call, free_addrs, lines, parse, put, run, spawn, system, verdict, volume

disk = volume("disk", "ext4", "2G")
pool = base64.b64encode(os.urandom(1 << 20)).decode()


def load(addr, turn, count=500):
    text = lines(
        {"ops": [put(n % 8, f"k{turn}/{n}", pool[n * 100 :][:8000])]} for n in range(count)
    )
    return parse(
        call("apply", "--addr", addr, "--in-flight", 64, "--timeout", "10s", stdin=text).stdout
    )


(addr,) = free_addrs(1)
spawn("serve", "--cluster", "c", "--dir", disk / "a", "--listen", addr, "--memory", "32MiB")
(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addr}"]\n[[partition]]\nnodes = ["{addr}"]\n'
)
run("cluster", "init", TMP / "t.toml")
if "control" not in sys.argv:
    system("chattr", "+i", disk / "a" / "tables")
began = time.monotonic()
for turn in range(15):
    if time.monotonic() < began + 30:
        load(addr, turn)
for _ in range(20):
    done = call("put", "--addr", addr, "--timeout", "1s", "--shard", 0, "k", "v")
    check = call("cluster", "status", "--addr", addr, "--check")
    if done.returncode == 0 or check.returncode != 0:
        verdict(True, f"a put exits {done.returncode}, and the check {check.returncode}")
    time.sleep(1)
problems = [p["message"] for s in parse(check.stdout) for p in s["problems"]]
verdict(False, f"for 20 s every put fails, and the check exits 0 with {problems}: {done.stderr}")
