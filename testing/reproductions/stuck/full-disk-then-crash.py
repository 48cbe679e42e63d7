"""After the data on a full disk was deleted, puts should resume by themselves, also if the node is
killed just after the delete.

Everything is deleted by one saved commit, and the node is killed and started again. The application
then only sends puts, as it did before. They get 75 s, which is more than twice the 30 s that a
review waits after a restart. Needs root.
"""

import os

from isolation import isolate

isolate()
import base64
import subprocess
import time

from rig import (
    call,
    free_mib,
    kill,
    lines,
    mount,
    need,
    next_line,
    put,
    run,
    serve,
    spawn,
    verdict,
    within,
)

disk = mount("disk", "-t", "tmpfs", "-o", "size=128m", "none")
node, addr = serve(disk / "store", "--shards", 8)
refusals = 0
for batch in range(400):
    values = (
        base64.b64encode(os.urandom(12000)).decode()
        for _ in range(64 if free_mib(disk) > 14 else 256)
    )
    commit = lines(
        [{"ops": [put(n % 8, f"k{batch:03}/{n}", value) for n, value in enumerate(values)]}]
    )
    refusals = (
        refusals + 1 if "disk_full" in call("apply", "--addr", addr, stdin=commit).stdout else 0
    )
    time.sleep(refusals and 1)
    if refusals == 5:
        break
need(refusals == 5, "the disk did not fill")
print(free_mib(disk), "MiB free when full")

client = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
client.stdin.write(
    lines(
        [{"ops": [{"op": "delete_range", "shard": s, "start": "", "end": None} for s in range(8)]}]
    ).encode()
)
client.stdin.flush()
need("root" in next_line(client), "the delete was not saved")
kill(node)
node, addr = serve(disk / "store")


def takes_a_put():
    return call("put", "--addr", addr, "--shard", 0, "a", "b").returncode == 0


works, free = within(75, takes_a_put, 0.5), free_mib(disk)
if not works:
    print("keys left:", len(run("dump", "--addr", addr)) - 1)
    run("apply", "--addr", addr, stdin=lines([{"ops": []}]))
    print(
        "after an empty commit by hand, puts",
        "work" if within(10, takes_a_put, 0.5) else "still fail",
    )
verdict(
    works,
    f"puts {'work' if works else 'are still refused 75 s after the restart'}, with {free} of 128 MiB free",
)
