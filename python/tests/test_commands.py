"""Commands whose order of events only a gRPC proxy can force."""

import json
from types import SimpleNamespace

import grpc
import pytest

from conftest import SHARDROOT, free_addr, run, serve_proxy
from meddler import Meddler


@pytest.fixture
def proxy():
    """It leads to `blank`, where no node runs yet."""
    blank = free_addr()
    for proxy in serve_proxy(Meddler, SimpleNamespace(addr=blank), threads=8):
        proxy.blank = blank
        yield proxy


def test_init_asks_again_if_no_node_names_the_members_of_what_is_said_to_exist(
    processes, proxy, tmp_path
):
    def has_just_heard_from_a_founder(_, context):
        context.abort(grpc.StatusCode.ALREADY_EXISTS, "the partition exists")

    names = "--cluster", "one", "--listen", proxy.blank, "--advertise", proxy.addr
    processes.start([SHARDROOT, "serve", "--dir", tmp_path / "store", *names])
    grpc.channel_ready_future(proxy.channel).result(60)
    proxy.once["Create"] = [has_just_heard_from_a_founder, *[lambda forward, _: forward()] * 100]
    (topology := tmp_path / "topology.toml").write_text(
        f'cluster = "one"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps([proxy.addr])}\n'
    )
    run(SHARDROOT, "cluster", "init", topology)
    assert len(proxy.once["Create"]) < 100
