"""A partition of an earlier release is killed under load, and started with this one. It must have
every commit that was answered, apply each other one once, and be refused by that release.

With `full` the three disks fill first, and must then take a delete. With `full taken` another program
has also got their reserves, and they must be read, which needs the ballast of 0.3.0. The release
is SHARDROOT_RELEASED.
"""

import contextlib
import os
import subprocess
import sys

import rig
from rig import TMP, Cluster, call, lines, mount, need, next_line, put, run, spawn, verdict, within

need("SHARDROOT_RELEASED" in os.environ, "set SHARDROOT_RELEASED")
current, released, is_full = rig.BIN, os.environ["SHARDROOT_RELEASED"], "full" in sys.argv
size = "size=40m" if is_full else "size=250m"
dirs = [mount(f"v{n}", "-t", "tmpfs", "-o", size, "none") / "store" for n in range(3)]
rig.BIN = released
cluster = Cluster("--memory", "16MiB", dirs=dirs).form()
count = {"op": "add", "shard": 0, "key": "count", "by": 1}
requests = [
    {"id": {"client": "api", "n": n}, "ops": [put(n % 8, str(n), os.urandom(1500).hex()), count]}
    for n in range(30_000 if is_full else 12_000)
]
(TMP / "requests").write_text(lines(requests))
with (TMP / "requests").open() as file:
    flags = "--addr", cluster.addr, "--in-flight", 256
    writer = spawn("apply", *flags, stdin=file, stdout=subprocess.PIPE)
answered = []
while (is_full or len(answered) < 9000) and "root" in (line := next_line(writer) or {}):
    answered.append(line)
need(len(answered) > 1000 and is_full == ("error" in line), f"the load ended with {line}")
for child in (*cluster.children.values(), writer):
    child.kill()
for child in cluster.children.values():
    child.wait()

fillers = [it.with_name("filler") for it in dirs if "taken" in sys.argv]
for filler in fillers:
    (filler.with_name("store") / "reserve").unlink(missing_ok=True)
    with contextlib.suppress(OSError):
        filler.write_bytes(bytes(40 << 20))

rig.BIN = current
cluster.start(0, 1, 2)
found = {it["key"]: it["value"] for it in run("dump", "--addr", cluster.addr)[1:]}
lost = sum(found.get(str(n)) != requests[n]["ops"][0]["value"] for n in range(len(answered)))
problems = [f"{lost} answered commits are lost"] * bool(lost)
if int(found["count"]) != len(found) - 1:
    problems.append("a commit is torn")
for filler in fillers:
    filler.unlink()
if is_full:
    everything = [{"op": "delete_range", "shard": n, "start": "", "end": None} for n in range(8)]
    apply, delete = ("apply", "--addr", cluster.addr), lines([{"ops": everything}])
    if not within(30 if fillers else 0, lambda: call(*apply, stdin=delete).returncode == 0, 1):
        problems.append("a delete is refused")
    put_one = "put", "--addr", cluster.addr, "--shard", 0, "k", "v"
    if not within(120, lambda: call(*put_one).returncode == 0, 1):
        problems.append("commits did not resume")
else:
    # Release 0.1.0 kept no digests, so its commits are answered unknown.
    again = rig.parse(call("apply", "--addr", cluster.addr, stdin=lines(requests)).stdout)
    pairs = zip(answered, again, strict=False)
    if any(new != old and "0.1.0" not in new.get("message", "") for old, new in pairs):
        problems.append("a retry got another answer")
    total = run("get", "--addr", cluster.addr, "--shard", 0, "count")[0]["value"]
    if int(total) != len(requests):
        problems.append(f"{total} of {len(requests)} commits applied")
cluster.stop(0, 1, 2)
problems += [f"{it} is damaged" for it in dirs if call("verify", "--dir", it).returncode]
rig.BIN = released
refusals = [call("observe", "--dir", it).stderr for it in dirs]
problems += [f"the release says {it!r}" for it in refusals if "format version 4" not in it]
verdict(not problems, f"{len(answered)} commits were answered {problems}")
