"""How a gateway's answers end: none that is cut short looks whole, and none is left out."""

import json
import socket
from contextlib import closing
from pathlib import Path
from urllib.parse import quote

import pytest

from conftest import Cluster, eventually
from gateways import Gateway, answer, head

PUT = {"ops": [{"op": "put", "shard": 1, "key": "k", "value": "v"}]}


@pytest.fixture
def plain(processes, node):
    return Gateway(processes, node.addr, "--timeout=2s")


def rest_of(raw):
    return b"".join(iter(lambda: raw.recv(1 << 16), b""))


def test_a_feed_with_no_chunks_closes_in_order_only_once_it_has_ended(plain):
    eventually(lambda: plain.apply(PUT)[0] == 200)
    with plain.dial(b"GET /v1/watch?from=0&no_follow HTTP/1.0\r\n\r\n") as raw:
        assert b'"ops"' in rest_of(raw)
    with plain.dial(b"GET /v1/watch?from=0&until=99 HTTP/1.0\r\n\r\n") as raw:
        assert raw.recv(12) == b"HTTP/1.0 200"
        plain.stop()
        with pytest.raises(ConnectionResetError):
            rest_of(raw)


def test_a_caller_that_shuts_its_sending_side_is_answered(plain):
    eventually(lambda: plain.apply(PUT)[0] == 200)
    body, feed = json.dumps(PUT).encode(), "GET /v1/watch?from=0&no_follow HTTP/1.1"
    for request in head(len(body)) + body, f"{feed}\r\nHost: localhost\r\n\r\n".encode():
        with plain.dial(request) as raw:
            raw.shutdown(socket.SHUT_WR)
            assert rest_of(raw).startswith(b"HTTP/1.1 200")


def test_callers_that_have_given_up_keep_no_other_out(processes, node):
    gateway, body = Gateway(processes, node.addr, "--memory=16MiB"), json.dumps(PUT).encode()
    eventually(lambda: gateway.apply(PUT)[0] == 200)
    node.stop()
    # It has about 85 seats.
    for _ in range(200):
        gateway.dial(head(len(body)) + body).close()
        assert gateway.metric("connections") < 80


def test_a_quiet_feed_ends_when_its_connection_is_reset(plain):
    eventually(lambda: plain.apply(PUT)[0] == 200)
    with plain.dial(b"GET /v1/watch?from=0 HTTP/1.1\r\nHost: localhost\r\n\r\n") as raw:
        assert raw.recv(12) == b"HTTP/1.1 200"
    eventually(lambda: plain.metric("feeds") == 0)


def test_a_stopping_gateway_answers_even_what_it_cannot_wait_for(plain):
    # Its body has a minute to come.
    with plain.dial(head(16 << 20, "Expect: 100-continue")) as raw:
        assert raw.recv(100).startswith(b"HTTP/1.1 100")
        raw.sendall(b" " * (15 << 20))
        plain.process.terminate()
        status, failure = answer(raw)
    assert (status, failure["error"], plain.process.wait()) == (504, "unknown", 0)


def test_so_little_is_queued_for_a_reader_that_its_progress_shows(processes, node):
    gateway = Gateway(processes, node.addr)
    for _ in range(8):
        assert gateway.apply({"ops": [{**PUT["ops"][0], "value": "x" * (1 << 20)}]})[0] == 200
    with gateway.dial(b"GET /v1/watch?from=0 HTTP/1.1\r\nHost: localhost\r\n\r\n") as raw:
        assert raw.recv(12) == b"HTTP/1.1 200"
        # It has waited for room once it asks whether the reader has any.
        ends = [f"0100007F:{it[1]:04X}" for it in (raw.getpeername(), raw.getsockname())]

        def queued():
            rows = (it.split() for it in Path("/proc/net/tcp").read_text().splitlines())
            return [int(it[4][:8], 16) for it in rows if it[1:3] == ends and it[5][:2] == "04"]

        eventually(queued)
        assert max(queued(), default=0) < 256 << 10


def test_a_duration_that_is_too_long_is_invalid(plain):
    put = {**PUT["ops"][0], "expire_after": "18446744073709551615s 1000000000ns"}
    assert plain.apply({"ops": [put]})[0] == 400


def test_a_feed_of_groups_says_when_it_is_whole_and_which_partition_is_down(processes, tmp_path):
    cluster = Cluster(processes, tmp_path, 2, "--groups", replicas=1)
    gateway = Gateway(processes, cluster.addrs, "--timeout=2s")
    put = {"group": "a", "ops": [{"op": "put", "key": "k", "value": "v"}]}
    eventually(lambda: gateway.apply(put)[0] == 200)
    with closing(gateway.open("GET", "/v1/watch?groups&snapshot")) as connection:
        lines, keys = map(json.loads, connection.getresponse()), 0
        while not (line := next(lines)).get("caught_up"):
            keys += "key" in line
        assert keys == 1 and "cursor" in line
        cluster.kill(next(iter(cluster.nodes)))
        assert "partition 0" in next(it for it in lines if "outage" in it)["outage"]


def test_a_snapshot_is_audited_whenever_one_is_given(processes, tmp_path):
    cluster, log = Cluster(processes, tmp_path / "c", 1, "--groups", replicas=1), tmp_path / "log"
    with log.open("w") as stderr:
        gateway = Gateway(processes, cluster.addrs, stderr=stderr)
    puts = [{"op": "put", "lane": it, "key": "k", "value": ""} for it in "ab"]
    assert gateway.apply({"group": "g", "ops": puts})[0] == 200

    def watch(query):
        lines = gateway.watch(f"group=g&no_follow&{query}")[1]
        return sum("key" in it for it in lines), quote(lines[-1]["cursor"])

    keys, cursor = watch("lane=a&snapshot")
    resumed = [watch(f"{it}&from={cursor}")[0] for it in ("lane=a&snapshot", "lane=a&lane=b")]
    assert (keys, resumed) == (1, [0, 2])
    gateway.process.terminate()
    gateway.process.wait()
    entries = [it for it in log.read_text().splitlines() if "snapshot of group" in it]
    assert ["lane 'b'" in it for it in entries] == [False, True]
