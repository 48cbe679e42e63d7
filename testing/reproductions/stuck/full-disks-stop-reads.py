"""On full disks a partition of three should still answer reads, as a lone node does, also if
another program keeps them full.
"""

from isolation import isolate

isolate()
import threading
import time
from contextlib import suppress

from rig import Cluster, call, free_mib, mount, need, run, serve, verdict, within

disks = [mount(f"disk{n}", "-t", "tmpfs", "-o", "size=256m", "tmpfs") for n in range(4)]
cluster = Cluster(dirs=[disk / "store" for disk in disks[:3]]).form()
_, lone = serve(disks[3] / "store", "--shards", 8)
for addr in (cluster.addr, lone):
    run("put", "--addr", addr, "--shard", 1, "k", "v")
filling = True


def keep_full() -> None:
    """As a runaway log does."""
    files = [(disk / "filler").open("ab", buffering=0) for disk in disks]
    while filling:
        for file in files:
            with suppress(OSError):
                while file.write(bytes(1 << 20)):
                    pass
        time.sleep(0.002)
    for file in files:
        file.close()


(filler := threading.Thread(target=keep_full, daemon=True)).start()
need(within(20, lambda: not any(map(free_mib, disks))), "the disks did not fill")
answers: dict[str, list[bool]] = {cluster.addr: [], lone: []}
for turn in range(10):
    for addr, answered in answers.items():
        for command_ in (("put", "new", "x" * 20000), ("delete", f"old{turn}")):
            call(
                command_[0],
                "--addr",
                addr,
                "--timeout",
                "500ms",
                "--shard",
                turn % 8,
                *command_[1:],
            )
        answered.append(
            call("get", "--addr", addr, "--timeout", "3s", "--shard", 1, "k").returncode == 0
        )
problems = cluster.problems()
filling = False
filler.join()
need(all(answers[lone]), "the lone node failed reads too")
verdict(
    all(answers[cluster.addr]),
    f"reads answered: lone node {sum(answers[lone])} of 10, three copies {sum(answers[cluster.addr])} of 10; {problems[:2]}",
)
