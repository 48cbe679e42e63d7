"""An identity that a caller keeps runs only where it was born, and is refused only with proof."""

import json
import signal

import grpc
import pytest

from conftest import DIRECT, SHARDROOT, Node, eventually, run
from shardroot import Commit, Conflict, Identity, Refused, Unknown
from shardroot.v1 import commit_pb2, node_pb2

from harness.launch import pause

PAY = Commit().add(0, "paid", 100)


def two_partitions(processes, tmp_path, *flags):
    size = ["--partitions", "2", "--replicas", "1", "--shards", "512", *flags]
    up = processes.start([SHARDROOT, "cluster", "up", "--dir", tmp_path / "cluster", *size])
    return [node["addr"] for node in json.loads(up.stdout.readline())["nodes"]]


@pytest.fixture
def pool(processes, tmp_path):
    addrs = two_partitions(processes, tmp_path, "--groups")
    move(addrs, 0)
    return addrs


def move(pool, to):
    run(SHARDROOT, "cluster", "move", "--addr", pool[0], "--group", "acme", "--to", str(to))


def call(addr, method, request):
    with grpc.insecure_channel(addr, DIRECT) as channel:
        return channel.unary_unary(f"/shardroot.v1.Store/{method}")(request.SerializeToString())


def payment():
    request = commit_pb2.CommitRequest()
    commit = request.commit
    commit.id.client, commit.id.number, commit.group.name = b"api", 1, b"acme"
    add = commit.ops.add().add
    add.key, add.by = b"paid", 100
    return request


def test_finding_out_under_your_own_identity_passes_no_later_commit(node, connect):
    client, earlier = connect(node.addr, timeout=1), Commit().put(0, "k", "earlier")
    node.stop()
    with pytest.raises(Unknown) as unknown:
        client.commit(earlier, Identity("api", 1))
    node.start()
    client = connect(node.addr)
    client.commit(Commit().put(0, "k", "later"))
    with pytest.raises(Refused):
        client.commit(earlier, unknown.value.identity)
    assert client.get(0, "k").value == b"later"


def test_another_store_does_not_refuse_what_may_be_saved(node, processes, tmp_path, connect):
    hasty = connect(node.addr, timeout=5)
    hasty.commit(Commit().put(0, "k", "v"))
    pause(node.process.pid)
    try:
        with pytest.raises(Unknown) as unknown:
            eventually(lambda: not hasty.commit(PAY))
    finally:
        node.process.send_signal(signal.SIGCONT)
    other = Node(processes, tmp_path / "other", "--shards", "64")
    with pytest.raises(Unknown, match="not the store"):
        connect(other.addr).commit(PAY, unknown.value.identity)


def test_an_identity_leads_to_its_own_partition(processes, tmp_path, connect):
    first = connect(two_partitions(processes, tmp_path)[0])
    identity = first.partition(1).identity("api", 1)
    receipt = first.partition(1).commit(PAY, identity)
    assert first.commit(PAY, identity) == receipt
    assert first.get(0, "paid") is None


def test_with_born_a_groups_receipt_moves_and_its_conflict_never_runs(pool, connect):
    acme = connect(pool[0]).group("acme")
    pay, claim = Commit().add("", "paid", 100), Commit().if_present("", "k").put("", "k", "earlier")
    paid, claimed = acme.identity("ann@1.2", 1), acme.identity("bob", 1)
    receipt = acme.commit(pay, paid)
    with pytest.raises(Conflict):
        acme.commit(claim, claimed)
    acme.commit(Commit().put("", "k", "later"))
    for to in 1, 0:
        move(pool, to)
        assert acme.commit(pay, paid) == receipt
        with pytest.raises(Conflict):
            acme.commit(claim, claimed)
    assert [acme.get("", key).value for key in ("paid", "k")] == [b"100", b"later"]
    acme.commit(claim, acme.identity("bob", 2))


def test_a_retry_where_its_group_has_left_is_unknown(pool):
    call(pool[0], "Commit", payment())
    move(pool, 1)
    with pytest.raises(grpc.RpcError) as error:
        call(pool[0], "Commit", payment())
    trailers = dict(error.value.trailing_metadata())
    assert (trailers["shardroot-error"], trailers["shardroot-cause"]) == ("unknown", "moved")
    batch = commit_pb2.CommitBatch(commits=[payment().commit]).SerializeToString()
    with grpc.insecure_channel(pool[0], DIRECT) as channel:
        [answers] = channel.stream_stream("/shardroot.v1.Store/CommitStream")(iter([batch]))
    [unsaved] = commit_pb2.OutcomeBatch.FromString(answers).unsaved
    assert unsaved.verdict == commit_pb2.VERDICT_UNKNOWN


@pytest.mark.parametrize("agent", ["shardroot (pid 1) group-born", "a proxy"])
def test_only_a_named_tenure_makes_a_streams_moved_a_refusal(pool, agent):
    commits = [payment().commit, payment().commit]
    commits[1].group.tenure = 1
    move(pool, 1)
    batch = commit_pb2.CommitBatch(commits=commits).SerializeToString()
    with grpc.insecure_channel(pool[0], [*DIRECT, ("grpc.primary_user_agent", agent)]) as channel:
        answers = channel.stream_stream("/shardroot.v1.Store/CommitStream")(iter([batch]))
        unsaved = [it for got in answers for it in commit_pb2.OutcomeBatch.FromString(got).unsaved]
    assert {it.position: (it.verdict, it.cause) for it in unsaved} == {
        0: (commit_pb2.VERDICT_UNKNOWN, commit_pb2.CAUSE_MOVED),
        1: (commit_pb2.VERDICT_REFUSED, commit_pb2.CAUSE_MOVED),
    }


def test_an_attempt_with_no_tenure_does_not_run_once_its_group_has_returned(pool, connect):
    def attempt(addr):
        node = node_pb2.NodeInfo.FromString(call(addr, "Locate", node_pb2.LocateRequest()))
        request = payment()
        request.header.version, request.header.seen_seq = 1, node.head.seq
        request.fence = request.commit.id.born = node.fence
        return request

    delayed = attempt(pool[0])
    move(pool, 1)
    call(pool[1], "Commit", attempt(pool[1]))
    move(pool, 0)
    with pytest.raises(grpc.RpcError, match="moved"):
        call(pool[0], "Commit", delayed)
    assert connect(pool[0]).group("acme").get("", "paid").value == b"100"
