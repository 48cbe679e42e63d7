"""Resident memory stays within `--memory` plus 128 MiB (P58), and the table of identities is
bounded (guarantees.md).

Six million commits each have their own client name, such as a request's id, and no `since`. That is
four minutes at the brief's rate. They all put one key. With `control` each also has `since`.
The node may turn new names away, if it says why and takes them once it has more memory.
"""

import subprocess
import sys

from rig import TMP, call, lines, need, peak_mib, put, run, serve, spawn, stop, verdict

store, STEP, ALL = TMP / "store", 10_000, 6_000_000
flags = ("--memory", "32MiB", "--history", "8MiB")
node, addr = serve(store, "--shards", 8, *flags)
sender = spawn("apply", "--addr", addr, stdin=subprocess.PIPE)
for at in range(0, ALL, STEP):
    since = f',"since":{max(at - STEP, 0)}' * ("control" in sys.argv)
    line = (
        '{"id":{"client":"r%d","n":1'
        + since
        + '},"ops":[{"op":"put","shard":1,"key":"k","value":"v"}]}\n'
    )
    sender.stdin.write("".join(line % n for n in range(at, at + STEP)).encode())
sender.stdin.close()
sender.wait()
seq = run("status", "--addr", addr)[0]["seq"]
new = lines([{"id": {"client": "new", "n": 1}, "ops": [put(1, "k", "v")]}])
answer = call("apply", "--addr", addr, stdin=new).stdout
need(seq > ALL * 0.9 or (seq >= 524_288 and "`--memory`" in answer), f"only {seq} were saved")
peak = peak_mib(node)
stop(node)
node, addr = serve(store, *flags)
pages = sum(p.stat().st_size for p in (store / "manifests").iterdir()) >> 20
again = peak_mib(node)
stop(node)
node, addr = serve(store)
run("apply", "--addr", addr, stdin=new)
verdict(
    pages < 64 and max(peak, again) <= 160,
    f"{seq} commits to one key took the node to {peak} MiB of the 160 that it may; it restarts with {again} MiB, and has {pages} MiB of manifests",
)
