"""Beside damage "other shards go on" (guarantees.md), and a covered record "costs only history".

While a lone node is stopped, one block of a record that its checkpoint covers turns to zeros.
The node's user has no inotify queue left, which "must not keep a node from starting".
`touch`: it has inotify, and `touch` runs on its commit log. `control`: neither.
"""

import ctypes
import errno
import os
import platform
import struct
import sys

from rig import TMP, call, lines, need, put, run, serve, stop, system, verdict


def forbid_inotify() -> None:
    """As when this user's queues are used up, but for this process and its children only."""
    inotify_init1 = {"x86_64": 294, "aarch64": 26}[platform.machine()]
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, inotify_init1)]
    steps += [(6, 0, 0, 0x5_0000 | errno.EMFILE), (6, 0, 0, 0x7FFF_0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program, prctl = struct.pack("HP", len(steps), ctypes.addressof(code)), ctypes.CDLL(None).prctl
    need(not (prctl(38, 1, 0, 0, 0) or prctl(22, 2, program, 0, 0)), "no seccomp")


store = TMP / "store"
node, addr = serve(store, "--shards", 4)
text = lines({"ops": [put(1, f"key-{n}", "v")]} for n in range(30))
run("apply", "--addr", addr, "--in-flight", 1, stdin=text)
stop(node)
[segment] = [it for it in store.glob("commits/*") if b"key-29" in it.read_bytes()]
with segment.open("r+b") as file:
    os.pwrite(file.fileno(), bytes(4096), 8192)
if not {"control", "touch"} & set(sys.argv):
    forbid_inotify()
failures = []
for _ in range(3):
    node, addr = serve(store)
    if "touch" in sys.argv:
        system("touch", segment)
    done = call("put", "--addr", addr, "--shard", 2, "k", "v", "--timeout", "5s")
    failures += [done.stderr] * bool(done.returncode)
    stop(node)
need(all("was overwritten" in it for it in failures), str(failures))
advice = call("salvage", "--dir", store).stderr
verdict(
    not failures, f"{len(failures)} of 3 starts saved nothing; salvage: {advice} {failures[-1:]}"
)
