"""Another gRPC service at one of a client's addresses must count as down, also if it wants a token.

It answers every call with UNAUTHENTICATED. With `control` it says UNIMPLEMENTED, as in bug 222.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import grpc

import shardroot
from rig import TMP, call, serve, verdict

code = grpc.StatusCode.UNIMPLEMENTED if "control" in sys.argv else grpc.StatusCode.UNAUTHENTICATED


class Guard(grpc.GenericRpcHandler):
    def service(self, _):
        return grpc.unary_unary_rpc_method_handler(
            lambda _, context: context.abort(code, "no token")
        )


_, addr = serve(TMP / "store", "--shards", 8)
other = grpc.server(ThreadPoolExecutor(2), [Guard()])
addrs = f"127.0.0.1:{other.add_insecure_port('127.0.0.1:0')},{addr}"
other.start()
errors = [
    done.stderr
    for _ in range(10)
    if (done := call("put", "--addr", addrs, "--shard", 0, "k", "v")).returncode
]
try:
    python = shardroot.Client(addrs).commit(shardroot.Commit().put(0, "k", "v")) and "saved"
except shardroot.Error as error:
    python = repr(error)
verdict(
    not errors and python == "saved",
    f"{len(errors)} of 10 puts failed {errors[:1]}; Python: {python}",
)
