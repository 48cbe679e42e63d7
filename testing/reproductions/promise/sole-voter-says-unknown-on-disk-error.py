"""A disk error should give *refused* when the record could be voided and no peer was sent it, also
after an abandoned growth.

One write to the commit log fails on a partition of one. The commit has no identity, so its caller
cannot ask again. With `control` the node has never grown. It needs strace, and a Python that has
the client.
"""

import os
import subprocess
import sys
import time

import grpc

from rig import (
    TMP,
    await_listening,
    call,
    cleanup,
    fill,
    free_addrs,
    kill,
    need,
    parse,
    run,
    serve,
    spawn,
    stop,
    verdict,
    within,
)
from shardroot.v1 import commit_pb2 as pb

store, (addr, *others) = TMP / "store", free_addrs(3)
node, _ = serve(store, "--shards", 8, listen=addr)
fill(addr, list(range(300)), 8)
if sys.argv[1:] != ["control"]:
    new = [
        spawn(
            "serve",
            "--cluster",
            TMP.name,
            "--dir",
            TMP / f"new{n}",
            "--listen",
            other,
            "--fetch-rate",
            "16KiB",
        )
        for n, other in enumerate(others)
    ]
    await_listening(*others)
    growth = spawn(
        "cluster",
        "add-replicas",
        "--addr",
        addr,
        *(f"z{n}={other}" for n, other in enumerate(others)),
    )

    def members():
        return [m for s in parse(call("status", "--addr", addr).stdout) for m in s["nodes"]]

    need(within(20, lambda: len(members()) == 3), "the growth did not begin")
    kill(growth)
    run("cluster", "add-replicas", "--addr", addr, "--abandon")
    for child in new:
        kill(child)
time.sleep(3)

segments = [word for segment in (store / "commits").iterdir() for word in ("-P", segment)]
tracer = subprocess.Popen(
    [
        "strace",
        "-f",
        "-qq",
        "-o",
        os.devnull,
        "-p",
        str(node.pid),
        *segments,
        "-e",
        "trace=pwrite64",
        "-e",
        "inject=pwrite64:error=EIO:when=1",
    ]
)
cleanup.callback(kill, tracer)
time.sleep(1.5)
need(tracer.poll() is None, "strace could not attach")
request = pb.CommitRequest(commit=pb.Commit(ops=[pb.Op(put=pb.Put(shard=1, key=b"k", value=b"v"))]))
with grpc.insecure_channel(addr, [("grpc.enable_http_proxy", 0)]) as channel:
    try:
        channel.unary_unary(
            "/shardroot.v1.Store/Commit", pb.CommitRequest.SerializeToString, pb.Receipt.FromString
        )(request, timeout=10)
        need(False, "the write did not fail")
    except grpc.RpcError as error:
        trailers = dict(error.trailing_metadata())
stop(tracer)
need(trailers.get("shardroot-cause") == "disk_error", f"it failed otherwise: {trailers}")
value = run("get", "--addr", addr, "--shard", 1, "k")[0]["value"]
verdict(
    trailers["shardroot-error"] == "refused",
    f"with no peer, a failed write gave {trailers['shardroot-error']}; the key then reads {value}",
)
