"""`cluster status --check` should fail while a partition refuses every commit for a bad disk (P69).

The ext4 under a lone partition aborts, as after an I/O error, and takes no more writes. With `logs` that folder is
immutable instead. With `control` the disk is sound. Needs root, a mount namespace of its own, mkfs.ext4 and chattr.
"""

import base64
import os
import sys
import time

from rig import (
    TMP,
    call,
    free_addrs,
    lines,
    need,
    parse,
    put,
    run,
    spawn,
    system,
    verdict,
    volume,
    within,
)

disk = volume("disk", "ext4", "2G", options="errors=remount-ro")
pool = base64.b64encode(os.urandom(1 << 20)).decode()
(addr,) = free_addrs(1)
spawn("serve", "--cluster", "c", "--dir", disk / "a", "--listen", addr, "--memory", "32MiB")
(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addr}"]\n[[partition]]\nnodes = ["{addr}"]\n'
)
need(within(60, lambda: call("cluster", "init", TMP / "t.toml").returncode == 0), "no cluster")
run("put", "--addr", addr, "--shard", 0, "a", "b")
time.sleep(8)  # an idle store has made its checkpoint by then
if "logs" in sys.argv:
    system("chattr", "+i", disk / "a" / "logs")
elif "control" not in sys.argv:
    system("mount", "-o", "remount,abort", disk)
for turn in range(10):
    text = lines({"ops": [put(n % 8, f"k{turn}/{n}", pool[n * 100 :][:8000])]} for n in range(500))
    call("apply", "--addr", addr, "--in-flight", 64, "--timeout", "2s", stdin=text)
for n in range(24):
    done = call("put", "--addr", addr, "--timeout", "1s", "--shard", n % 8, "k", "v")
    check = call("cluster", "status", "--addr", addr, "--check")
    if done.returncode == 0 or check.returncode != 0:
        verdict(
            True, f"a put exits {done.returncode}, and the check {check.returncode} {check.stderr}"
        )
    time.sleep(1)
problems = [p["message"] for s in parse(check.stdout) for p in s["problems"]]
verdict(False, f"for 24 s every put fails, and the check exits 0 with {problems}: {done.stderr}")
