"""A file that the disk cannot read (EIO, as from a bad sector) should count as damage: one such
copy must need no operator.

First the tables on the leader, which reads should get round. Then a manifest, which should heal
after a restart of all. Needs strace.
"""

import subprocess
import time
from pathlib import Path

from rig import (
    TMP,
    Cluster,
    call,
    cleanup,
    fill,
    forbid_io_uring,
    kill,
    need,
    run,
    settle_doubts,
    spawn,
    verdict,
    within,
)

forbid_io_uring()
cluster = Cluster("--memory", "16MiB").form()
settle_doubts(cluster.addr)
fill(cluster.addr, list(range(400)), 8)
run("compact", "--addr", cluster.addr)
need(within(30, cluster.healthy), "not healthy")
node = cluster.leader()
others = [n for n in range(3) if n != node]


def unreadable(files: list[Path]) -> list[str]:
    """Makes the reads of these files fail. A repair writes files of other names."""
    need(files, "no such files")
    calls = "read,pread64,preadv,preadv2"
    paths = (arg for file in files for arg in ("-P", str(file)))
    return [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        f"trace={calls}",
        "-e",
        f"inject={calls}:error=EIO",
        *paths,
    ]


tables = sorted((cluster.dirs[node] / "tables").iterdir())
tracer = subprocess.Popen(
    [*unreadable(tables), "-p", str(cluster.children[node].pid)], stderr=subprocess.DEVNULL
)
cleanup.callback(kill, tracer)
time.sleep(2)
# It may have found the damage by now, and handed over.
need(tracer.poll() is None, "the leader could not be traced")


def gets():
    return [
        call("get", "--addr", cluster.addr, "--timeout", "3s", "--shard", key % 8, f"k{key:07}")
        for key in range(8)
    ]


reads_go_on = within(15, lambda: all(done.returncode == 0 for done in gets()), 1)
said = [done.stderr.strip()[-60:] for done in gets() if done.returncode][:1]

for n in range(3):
    cluster.kill(n)
time.sleep(1)
wrap = [
    *unreadable(list((cluster.dirs[node] / "manifests").iterdir())),
    "setpriv",
    "--pdeathsig",
    "KILL",
]
spawn(
    "serve",
    "--cluster",
    TMP.name,
    "--dir",
    cluster.dirs[node],
    "--listen",
    cluster.addrs[node],
    wrap=wrap,
)
cluster.start(*others)
resumes = within(
    30,
    lambda: (
        call("put", "--addr", cluster.addr, "--timeout", "3s", "--shard", 1, "k", "v").returncode
        == 0
    ),
)
verdict(
    reads_go_on and resumes,
    f"bad tables on the leader: reads {'go on' if reads_go_on else f'fail for 15 s {said}'}; "
    f"a bad manifest and a restart of all: commits {'resume' if resumes else f'stop for 30 s {[it[-90:] for it in sorted(cluster.problems(), key=len)[1:2]]}'}",
)
