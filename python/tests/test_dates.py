"""A caller's clock that is ahead does not make `seq_at` late, however long the call waits."""

import signal
import threading
import time

import grpc
import pytest

from conftest import Node, serve_proxy
from shardroot import Commit, Unavailable

from harness.launch import pause


@pytest.mark.parametrize("outage", ["pause", "restart"])
def test_a_wait_does_not_make_seq_at_late(processes, tmp_path, connect, clock, outage):
    clock.shift(-3600)
    node = Node(processes, tmp_path / "store", "--shards", "64", wrap=clock.wrap)
    client = connect(node.addr)
    old = client.commit(Commit().put(1, "old", "")).seq
    date = time.time()
    time.sleep(1.5)
    client.commit(Commit().put(1, "new", ""))
    time.sleep(0.3)
    if outage == "pause":
        pause(node.process.pid)
        back = threading.Timer(2, node.process.send_signal, [signal.SIGCONT])
    else:
        node.stop(signal.SIGTERM)
        back = threading.Timer(2, node.start)
    back.start()
    assert client.seq_at(date) <= old
    back.join()


class SlowingProxy(grpc.GenericRpcHandler):
    """Passes calls on to a node, and holds each `SeqAt` for longer than the last."""

    def __init__(self, channel):
        self.channel, self.asked = channel, 0

    def service(self, details):
        def forward(request, context):
            if details.method.endswith("/SeqAt"):
                self.asked += 1
                time.sleep(0.3 * self.asked)
            return self.channel.unary_unary(details.method)(request)

        return grpc.unary_unary_rpc_method_handler(forward)


@pytest.fixture
def proxy(node):
    yield from serve_proxy(SlowingProxy, node, threads=4)


def test_asking_again_ends_with_the_timeout(proxy, connect):
    with pytest.raises(Unavailable):
        connect(proxy.addr, timeout=2).seq_at(time.time())
    # The first four take three seconds.
    assert proxy.asked <= 4
