"""An observer that is paused for a few seconds should be fresh again beside a healthy node, and
`watch --dir` should go on.

The node is killed and restarted under load. Its readers are then held up between two reads of the
directory `commits`, which strace does here. With `control` they are held up just before the first
read. It needs root, for a small ext4 disk.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

from rig import (
    TMP,
    cleanup,
    free_addrs,
    kill,
    lines,
    mount,
    need,
    put,
    run,
    serve,
    spawn,
    stop,
    system,
    verdict,
)

control = sys.argv[1:] == ["control"]
need(shutil.which("strace"), "this needs strace")
with (TMP / "image").open("wb") as image:
    image.truncate(512 << 20)  # so that segments have 4 MiB at most
system("mkfs.ext4", "-q", TMP / "image")
store, (addr,) = mount("disk", "-o", "loop", TMP / "image") / "store", free_addrs(1)
flags = ("--shards", 8, "--history", "100MiB", "--memory", "64MiB")
node, _ = serve(store, *flags, listen=addr)


def write(mib: int) -> int:
    requests = ({"ops": [put(n % 8, f"k{n % 64}", "v" * (16 << 10))]} for n in range(mib << 6))
    return run("apply", "--addr", addr, "--in-flight", 8, stdin=lines(requests))[-1]["seq"]


def trickle(seconds: float) -> int:
    for _ in range(int(seconds / 0.3)):
        seq = run("put", "--addr", addr, "--shard", 1, "k", "v")[0]["seq"]
        time.sleep(0.3)
    return seq


head = write(90)
out = TMP / "observed"
observer = spawn("observe", "--dir", store, "--follow", stdout=out.open("wb"))
watch = spawn("watch", "--dir", store, "--from", head, stderr=subprocess.PIPE)


def last():
    return json.loads(out.read_text().split("\n")[-2])


for attempt in range(1, 6):
    time.sleep(3)
    trickle(0.7)
    for reader in observer, watch:
        reader.send_signal(signal.SIGSTOP)
    kill(node)
    node, _ = serve(store, *flags, listen=addr)
    trickle(0.4)
    pause = f"inject=getdents64:{'delay_enter' if control else 'delay_exit'}=4s:when=1"
    tracers = [
        subprocess.Popen(
            [
                "strace",
                "-o",
                os.devnull,
                "-q",
                "-P",
                store / "commits",
                "-e",
                "trace=getdents64",
                "-e",
                pause,
                "-p",
                str(reader.pid),
            ]
        )
        for reader in (observer, watch)
    ]
    for tracer in tracers:
        cleanup.callback(kill, tracer)
    trickle(0.7)
    for reader in observer, watch:
        reader.send_signal(signal.SIGCONT)
    trickle(0.4)
    write(24)
    trickle(4.5)
    for tracer in tracers:
        stop(tracer)
    head = trickle(2)
    if last()["stale"] or watch.poll() is not None:
        break
time.sleep(5)
head = trickle(3)
need(run("observe", "--dir", store)[0]["stale"] is False, "a new observer is stale too")
error = (
    watch.stderr.read().decode().split("\n")[-2][:70] if watch.poll() is not None else "is running"
)
verdict(
    not last()["stale"] and watch.poll() is None,
    f"try {attempt}: 10 s after the pause, the node is at {head} and a new observer is fresh. "
    f"The old one is at {last()['seq']}, stale: {last().get('reason')}. The watch: {error}",
)
