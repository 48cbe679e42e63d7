"""Bug 1185: a commit that is called a conflict has had no effect.

A gRPC commit has a condition, a letter and no `born`. The letter arrives, and the lone sender starts
from an earlier snapshot, where the condition comes to fail. With `control` it only restarts.
A node that calls the first attempt invalid must send no letter.
"""

import shutil
import signal
import sys

import grpc
from pools import chosen_pool

from rig import TMP, need, run, verdict, within
from shardroot.v1 import commit_pb2

pool = chosen_pool()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
commit = commit_pb2.Commit(
    id=dict(client=b"a", number=1),
    group=dict(name=sender.encode()),
    conditions=[dict(key=b"k", absent=True)],
    send=[dict(group=dict(name=receiver.encode()), ops=[dict(add=dict(key=b"n", by=1))])],
)
request = commit_pb2.CommitRequest(header=dict(version=1), commit=commit).SerializeToString()


def send():
    method = grpc.insecure_channel(pool.addrs[1]).unary_unary("/shardroot.v1.Store/Commit")
    call = method.future(request)
    return dict(call.trailing_metadata())["shardroot-error"] if call.exception() else "saved"


pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)
if (heard := send()) == "invalid":
    run("dump", *pool.at, "--group", sender)  # That waits for its letters.
    came = run("dump", *pool.at, "--group", receiver)[1:]
    verdict(not came, f"it was invalid, and its receiver has {came}")
need(heard == "saved", "it was not saved")
need(within(20, lambda: run("dump", *pool.at, "--group", receiver)[1:]), "the letter did not come")
pool.kill(1)
if "control" not in sys.argv:
    shutil.rmtree(pool.dirs[1])
    (TMP / "snapshot").rename(pool.dirs[1])
pool.start_lone(1)
run("put", *pool.at, "--group", sender, "k", "v")
heard = send()
verdict(heard in ("saved", "unknown"), f"the letter came, and the repeat heard {heard}")
