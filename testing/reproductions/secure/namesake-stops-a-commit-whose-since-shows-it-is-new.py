"""A limited certificate's numbers "count only in their own group".

A backend that may write every group commits to one group as `worker-1`, and lets its receipts go. A
certificate that is limited to another group of that range then sends its own first commit, as `worker-1`,
with a `since` that is later than all of the backend's commits. That must be saved. With `control` the backend keeps its receipts.
"""

import itertools
import sys
from hashlib import sha256

import grpc
from pools import start_secure_pool, tls_flags

from rig import TMP, run, verdict
from shardroot.v1 import commit_pb2

names, near = (f"zeta{n}" for n in itertools.count()), sha256(b"acme").digest()[:2]
other = next(it for it in names if sha256(it.encode()).digest().startswith(near))
certs = TMP / "certs"
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")

addr = start_secure_pool(certs)

files = (certs / name for name in ("ca.pem", "write.key", "write.pem"))
keys = grpc.ssl_channel_credentials(*(it.read_bytes() for it in files))
with grpc.secure_channel(addr, keys, [("grpc.enable_http_proxy", 0)]) as channel:
    for n in range(1, 4):
        id = dict(client=b"worker-1", number=n, settled_below=0 if "control" in sys.argv else n)
        commit = dict(id=id, group=dict(name=other.encode()), ops=[dict(put=dict(key=b"k"))])
        request = commit_pb2.CommitRequest(commit=commit).SerializeToString()
        channel.unary_unary("/shardroot.v1.Store/Commit")(request, timeout=60)


seq = run("put", "--addr", addr, *tls_flags(certs, "acme"), "--group=acme", "x", "y")[0]["root_seq"]
files = (certs / name for name in ("ca.pem", "acme.key", "acme.pem"))
keys = grpc.ssl_channel_credentials(*(it.read_bytes() for it in files))
with grpc.secure_channel(addr, keys, [("grpc.enable_http_proxy", 0)]) as channel:
    commit = dict(
        id=dict(client=b"worker-1", number=1, since=seq),
        group=dict(name=b"acme"),
        ops=[dict(put=dict(key=b"k"))],
    )
    request = commit_pb2.CommitRequest(commit=commit).SerializeToString()
    try:
        channel.unary_unary("/shardroot.v1.Store/Commit")(request, timeout=60)
    except grpc.RpcError as error:
        verdict(False, f"the tenant's first commit, with since={seq}, gave {error.details()}")
verdict(True, "the tenant's first commit was saved")
