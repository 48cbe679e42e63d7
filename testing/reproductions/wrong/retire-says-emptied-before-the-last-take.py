"""`cluster retire` "returns once the partition serves no group".

The target of its last range dies between the seal and the take. The operator hears `emptied`,
though the retiring partition has the only complete copy. With `control` the target stays up.
"""

import subprocess
import sys

from pools import Pool

from rig import await_listening, call, need, next_line, run, spawn, verdict, within

pool = Pool().form()
name = pool.group_in(0)
run("put", *pool.at, "--group", name, "k", "v")


def ranges(partition):
    return run("ranges", "--addr", pool.addrs[partition], "--partition", partition)


[last] = [it["positions"] for it in ranges(0) if it["bytes"]]
for other in {it["positions"] for it in ranges(0)} - {last}:
    run("cluster", "move", *pool.at, "--range", other, "--to", 1)
need(within(20, lambda: len(ranges(0)) == 1), "the other ranges were not dropped")
pool.kill(0)
pool.flags = ("--fsync-delay", "100ms")
pool.start(0)
pool.kill(1)
pool.flags = ("--fsync-delay", "300ms")
pool.start(1)
await_listening(*pool.addrs)
retirer = spawn("cluster", "retire", *pool.at, "--partition", 0, stdout=subprocess.PIPE)
need(within(40, lambda: ranges(0)[0]["state"] == "sealed", 0), "the range was not sealed")
if "control" not in sys.argv:
    pool.kill(1)
said = next_line(retirer, 20)
pool.kill(0)  # So that the take cannot follow.
if "control" not in sys.argv:
    pool.flags = ()
    pool.start(1)
done = call("get", *pool.at, "--group", name, "k", "--timeout", "10s")
is_emptied = bool(said) and said["state"] == "emptied"
verdict(not (is_emptied and done.returncode), f"it said {said}; without it: {done.stderr}")
