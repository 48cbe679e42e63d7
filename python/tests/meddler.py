"""A gRPC proxy that lets a test decide what becomes of each call."""

from contextlib import suppress
from functools import partial

import grpc

from conftest import eventually
from shardroot import Commit, Refused, Unknown

COUNT = Commit().add(0, "n", 1)
LARGE = Commit().put(0, "k", "v" * 1_000_000)


class Meddler(grpc.GenericRpcHandler):
    """Passes calls on to a node. A method's entries in `once` handle its next calls instead."""

    def __init__(self, channel):
        self.channel, self.once, self.peers = channel, {}, []

    def service(self, details):
        name = details.method.rpartition("/")[2]
        kind = "unary_stream" if name == "Watch" else "unary_unary"
        forward = getattr(self.channel, kind)(details.method)

        def handle(request, context):
            self.peers.append((name, context.peer()))
            if self.once.get(name):
                return self.once[name].pop(0)(partial(forward, request), context)
            return forward(request)

        return getattr(grpc, f"{kind}_rpc_method_handler")(handle)


def try_to_count(client):
    with suppress(Refused, Unknown):
        return client.commit(COUNT)


def hang(_, context):
    eventually(lambda: not context.is_active())
    return iter(())


def with_trailers(forward, context):
    try:
        return forward()
    except grpc.RpcError as error:
        context.set_trailing_metadata(error.trailing_metadata())
        context.abort(error.code(), error.details())
