"""A gRPC proxy that lets a test decide what becomes of each call."""

from contextlib import suppress
from functools import partial

import grpc

from conftest import eventually
from shardroot import Commit, Refused, Unknown
from shardroot.v1 import commit_pb2, read_pb2

COUNT = Commit().add(0, "n", 1)
LARGE = Commit().put(0, "k", "v" * 1_000_000)


class Meddler(grpc.GenericRpcHandler):
    """Passes calls on to a node. A method's entries in `once` handle its next calls instead.

    Each request of a stream is passed on alone, in turn, as a `Commit` or a `Read`.
    """

    def __init__(self, channel):
        self.channel, self.once, self.peers = channel, {}, []

    def service(self, details):
        match name := details.method.rpartition("/")[2]:
            case "CommitStream":
                return grpc.stream_stream_rpc_method_handler(self.commits)
            case "ReadStream":
                return grpc.stream_stream_rpc_method_handler(self.reads)
            case "Watch":
                return grpc.unary_stream_rpc_method_handler(partial(self.call, name))
        return grpc.unary_unary_rpc_method_handler(partial(self.call, name, path=details.method))

    def call(self, name, request, context, path=None):
        kind = self.channel.unary_stream if name == "Watch" else self.channel.unary_unary
        forward = partial(kind(path or f"/shardroot.v1.Store/{name}"), request)
        self.peers.append((name, context.peer()))
        try:
            return self.once[name].pop(0)(forward, context) if self.once.get(name) else forward()
        except grpc.RpcError as error:
            if name == "Commit" and is_verdict(dict(error.trailing_metadata())):
                raise
            context.set_trailing_metadata(error.trailing_metadata())
            context.abort(error.code(), error.details())

    def commits(self, batches, context):
        parsed = map(commit_pb2.CommitBatch.FromString, batches)
        requests = (
            commit_pb2.CommitRequest(header=batch.header, commit=commit, fence=batch.fence)
            for batch in parsed
            for commit in batch.commits
        )
        for at, request in enumerate(requests):
            if not context.is_active():
                return
            answer = commit_pb2.OutcomeBatch()
            try:
                reply = self.call("Commit", request.SerializeToString(), context)
                it = commit_pb2.Receipt.FromString(reply)
                answer.saved.add(root=it.root, root_seq=it.root_seq, positions=[at], seqs=[it.seq])
            except grpc.RpcError as error:
                said = dict(error.trailing_metadata())
                verdict = f"VERDICT_{said['shardroot-error']}".upper()
                cause = f"CAUSE_{said.get('shardroot-cause', 'unreachable')}".upper()
                answer.unsaved.add(
                    position=at, verdict=verdict, cause=cause, message=error.details()
                )
            yield answer.SerializeToString()

    def reads(self, batches, context):
        for batch in map(read_pb2.ReadBatch.FromString, batches):
            for query in batch.queries:
                request = read_pb2.ReadRequest(header=batch.header, reads=query.reads)
                reply = self.call("Read", request.SerializeToString(), context)
                replies = [{"tag": query.tag, "response": read_pb2.ReadResponse.FromString(reply)}]
                yield read_pb2.AnswerBatch(replies=replies).SerializeToString()


def is_verdict(trailers):
    return trailers.get("shardroot-error", "unknown") != "unknown"


def try_to_count(client):
    with suppress(Refused, Unknown):
        return client.commit(COUNT)


def lose(_, context):
    context.abort(grpc.StatusCode.UNAVAILABLE, "it was lost")


def lose_reply(forward, context):
    with suppress(grpc.RpcError):
        forward()
    context.abort(grpc.StatusCode.UNAVAILABLE, "the reply was lost")


def hang(_, context):
    eventually(lambda: not context.is_active())
    return b""
