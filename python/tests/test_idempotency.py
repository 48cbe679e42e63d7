"""`Idempotency-Key`, through two real gateways."""

import json
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPResponse

import pytest

from conftest import SHARDROOT, Cluster, Processes, eventually, run
from gateways import JSON, Gateway

from harness.launch import pause

POST = [{"op": "append", "lane": "c", "prefix": "m/", "value": "hi"}]
DOOR = {"lane": "c", "key": "door"}


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Processes() as processes:
        cluster = Cluster(processes, tmp_path_factory.mktemp("pool"), 2, "--groups")
        cluster.gateways = [Gateway(processes, cluster.addrs) for _ in range(2)]
        yield cluster


@pytest.fixture
def group(request):
    return request.node.name[:60]


@pytest.fixture
def apply(pool, group):
    def apply(ops, key=None, at=0, **more):
        return pool.gateways[at].apply({"group": group, "ops": ops, **more}, key=key)

    return apply


def command(pool, *args):
    return [json.loads(it) for it in run(SHARDROOT, *args, "--addr", pool.addrs).splitlines()]


def keys(pool, group):
    return [it["key"] for it in command(pool, "dump", "--group", group) if "key" in it]


def verdict(answer):
    status, result = answer
    return status, *map(result.get, ["seq", "appended", "lane", "key"])


def test_a_repeat_holds_through_a_crash_an_election_a_move_and_an_erasure(pool, group, apply):
    # The append's number is not its `seq`, and the commit's own condition no longer holds.
    apply([{"op": "put", "lane": "c", "key": f"m/{10**15:020}", "value": ""}])
    ops = [{"op": "put", **DOOR, "value": ""}, *POST]
    more = {"if": [{**DOOR, "absent": True}], "send": [{"group": "other", "ops": POST}]}
    first = verdict(apply(ops, "k", **more))
    assert first[2] == [f"m/{10**15 + 1:020}"]
    [place] = command(pool, "locate", "--group", group)
    [status] = command(pool, "status", "--partition", str(place["partition"]))
    leader = next(it["addr"] for it in status["nodes"] if it["role"] == "leader")
    for fault in [
        lambda: (pool.gateways[1].stop(), pool.gateways[1].start()),
        lambda: pool.kill_and_restart(leader),
        lambda: command(
            pool, "cluster", "move", "--group", group, f"--to={1 - place['partition']}"
        ),
    ]:
        fault()
        assert verdict(apply(ops, '"k"', at=1, **more)) == first
        assert len(keys(pool, group)) == 3
    command(pool, "erase", "--group", group)
    assert verdict(apply(ops, "k", **more)) == first
    assert keys(pool, group) == []


def test_concurrent_attempts_apply_once_and_show_no_record(pool, group, apply):
    cursor = pool.gateways[0].watch("groups&no_follow")[1][-1]["cursor"]
    with ThreadPoolExecutor(16) as threads:
        answers = list(threads.map(lambda n: verdict(apply(POST, f"{n // 8}", n % 2)), range(64)))
    assert all(it == answers[n // 8 * 8] and it[0] == 200 for n, it in enumerate(answers))
    assert keys(pool, group) == sorted(it[2][0] for it in answers[::8])
    assert len(command(pool, "dump", "--group", group)) <= 10
    fed = [it for it in pool.gateways[0].watch(f"groups&no_follow&from={cursor}")[1] if "ops" in it]
    assert [len(it["ops"]) for it in fed if it["group"] in {group, ""}] == [1] * 8


def test_a_conflict_shuts_out_an_attempt_that_is_still_on_its_way(pool, group, apply):
    guarded, paused = {"if": [{**DOOR, "absent": False}]}, pool.gateways[1]
    body = json.dumps({"group": group, "ops": POST, **guarded})
    pause(paused.process.pid)
    try:
        early = paused.open("POST", "/v1/apply", body, JSON | {"Idempotency-Key": "k"})
        told = verdict(apply(POST, "k", **guarded))
        apply([{"op": "put", **DOOR, "value": "open"}])
    finally:
        paused.process.send_signal(signal.SIGCONT)
    with closing(early):
        response = early.getresponse()
        assert (
            verdict((response.status, json.load(response)))
            == told
            == (409, None, None, "c", "door")
        )
    add = [*POST, {"op": "add", **DOOR, "by": 1}]
    assert verdict(apply(add, "add")) == verdict(apply(add, "add")) == told
    assert keys(pool, group) == ["door"]


def test_a_gateway_that_has_stood_still_sends_on_no_try_that_has_waited(pool, group, apply):
    paused, body = pool.gateways[1], json.dumps({"group": group, "ops": POST})
    accepted = paused.open("GET", "/livez", None, {})
    accepted.getresponse().read()
    pause(paused.process.pid)
    try:
        accepted.request("POST", "/v1/apply", body, JSON | {"Idempotency-Key": "a"})
        waiting = paused.open("POST", "/v1/apply", body, JSON | {"Idempotency-Key": "b"})
        time.sleep(11)
    finally:
        paused.process.send_signal(signal.SIGCONT)
    for early in accepted, waiting:
        with closing(early):
            response = early.getresponse()
            assert (json.load(response)["error"], response.will_close) == ("unknown", True)
    assert keys(pool, group) == []
    eventually(lambda: apply(POST, "a", at=1)[0] == 200)


def test_a_commit_that_changes_nothing_stores_no_key(apply):
    put = [{"op": "put", **DOOR, "value": ""}]
    seq = apply(put)[1]["seq"]
    assert apply([], "k")[1]["seq"] == seq
    assert apply([], "k", **{"if": [{**DOOR, "absent": True}]})[0] == 409
    assert apply(POST, "k")[1]["seq"] == apply(POST, "k")[1]["seq"] == seq + 1
    assert apply(put, "skips", skip_unchanged=True)[0] == 400


def test_a_key_is_for_one_commit_of_one_group(pool, apply):
    assert apply(POST, "k")[0] == 200
    assert apply([{**POST[0], "value": "other"}], "k")[0] == 400
    assert apply(POST, "k", group="another")[0] == 200
    assert apply(POST, "")[0] == apply(POST, "k" * 256)[0] == 400
    assert apply(POST, "new", id={"client": "api", "n": 1})[0] == 400
    assert pool.gateways[0].apply({"ops": []}, key="k")[0] == 400


def test_an_outage_is_never_called_a_refusal(processes, node):
    gateway = Gateway(processes, node.addr, "--timeout=3s")
    node.stop()
    request = {"group": "acme", "ops": POST}
    assert [gateway.apply(request, key=key)[0] for key in [None, "k"]] == [503, 504]


def test_a_try_that_has_waited_behind_pipelined_requests_is_not_sent_on(processes, tmp_path):
    cluster = Cluster(processes, tmp_path / "c", 1, "--groups", replicas=1)
    gateway = Gateway(processes, cluster.addrs)
    body = json.dumps({"group": "g", "ops": POST}).encode()

    def head(key):
        lines = "POST /v1/apply HTTP/1.1", "Host: localhost", "Content-Type: application/json"
        fields = f"Idempotency-Key: {key}", f"Content-Length: {len(body)}"
        return "\r\n".join([*lines, *fields, "", ""]).encode()

    def status(raw):
        response = HTTPResponse(raw)
        response.begin()
        response.read()
        return response.status

    assert gateway.apply({"group": "g", "ops": []})[0] == 200
    node = next(iter(cluster.nodes.values()))["pid"]
    os.kill(node, signal.SIGSTOP)
    both = head("a") + body + head("b") + body
    with gateway.dial(both) as piped, gateway.dial(head("c") + body) as patient:
        time.sleep(11)
        os.kill(node, signal.SIGCONT)
        answers = b"".join(iter(lambda: piped.recv(1 << 16), b""))
        assert re.findall(rb"HTTP/1.1 (\d+)", answers) == [b"200", b"504"]
        # A caller that has waited for a slow answer keeps its connection.
        assert status(patient) == 200
        assert gateway.apply({"group": "g", "ops": []})[0] == 200
        patient.sendall(head("d") + body)
        assert status(patient) == 200
    assert len(gateway.apply({"group": "g", "scan": {"lane": "c"}})[1]["entries"]) == 3
