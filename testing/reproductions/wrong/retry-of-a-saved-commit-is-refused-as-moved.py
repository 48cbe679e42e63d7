"""P15 and P189: `refused` means that a commit is not applied, and "a node that cannot judge an
identity answers *unknown*". A gRPC caller's commit is saved, and its group moves. Its retry at the
same node must get the receipt, or `unknown`. With `control` the group stays.
"""

import sys

import grpc
from google.protobuf.json_format import ParseDict
from pools import Pool

from rig import run, verdict
from shardroot.v1 import commit_pb2

pool = Pool().form()
group = pool.group_in(0)
request = commit_pb2.CommitRequest()
ParseDict({"id": {"number": 1}, "ops": [{"add": {"by": 100}}]}, request.commit)
request.commit.id.client, request.commit.group.name = b"api-7", group.encode()
request.commit.ops[0].add.key = b"paid"
request.commit.group.tenure = run("locate", *pool.at, "--group", group)[0]["tenure"]
commit = grpc.insecure_channel(pool.addrs[0]).unary_unary("/shardroot.v1.Store/Commit")

commit(request.SerializeToString())  # Take it that this answer is lost.
if "control" not in sys.argv:
    pool.move(group, 1)
try:
    commit(request.SerializeToString())
    answer = "saved", None
except grpc.RpcError as error:
    trailers = dict(error.trailing_metadata())
    answer = trailers.get("shardroot-error"), trailers.get("shardroot-cause")
paid = run("get", *pool.at, "--group", group, "paid")[0]["value"]
verdict(answer[0] != "refused" and paid == "100", f"the retry gave {answer}, and paid is {paid}")
