"""A client that is written from "Writing a client" in api.md, with nothing of the package."""

import secrets
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache

import grpc
import pytest

from conftest import DIRECT, Cluster, eventually
from shardroot.v1 import commit_pb2, common_pb2, node_pb2

COUNT = {"ops": [{"add": {"key": b"n", "by": 1}}]}


class Plain:
    def __init__(self, addr):
        self.addrs, self.name, self.number = {addr}, secrets.token_bytes(16), 0
        self.header, self.leader = common_pb2.Header(version=1, partition=0), None
        self.channel = cache(lambda addr: grpc.insecure_channel(addr, DIRECT))

    def call(self, addr, method, request, reply):
        send = self.channel(addr).unary_unary(f"/shardroot.v1.Store/{method}")
        return reply.FromString(send(request.SerializeToString(), timeout=1))

    def locate(self):
        leaders = []
        for addr in list(self.addrs):
            with suppress(grpc.RpcError):
                info = self.call(addr, "Locate", node_pb2.LocateRequest(), node_pb2.NodeInfo)
                self.addrs.update(info.members)
                leaders += [(addr, info)] * (info.role == node_pb2.ROLE_LEADER)
        return max(leaders, key=lambda it: it[1].term, default=None)

    def route(self):
        _, info = self.leader = self.leader or eventually(self.locate)
        if not self.header.store_id:
            self.header.store_id, self.header.epoch = info.store_id, info.epoch
        return self.leader

    def name_next(self, parts):
        self.number += 1
        numbers = {"number": self.number, "settled_below": self.number}
        since = self.route()[1].head.seq
        return commit_pb2.Commit(id={"client": self.name, "since": since, **numbers}, **parts)

    def decide(self, commit, moves_born):
        """Gives its `seq`, or its verdict."""
        while True:
            addr, info = self.route()
            if moves_born:
                commit.id.born = info.fence
            request = commit_pb2.CommitRequest(header=self.header, commit=commit, fence=info.fence)
            try:
                receipt = self.call(addr, "Commit", request, commit_pb2.Receipt)
            except grpc.RpcError as error:
                verdict = dict(error.trailing_metadata()).get("shardroot-error", "unknown")
                if verdict != "unknown":
                    return verdict
                self.leader = None
            else:
                self.header.seen_seq = max(self.header.seen_seq, receipt.root_seq)
                return receipt.seq


@pytest.mark.parametrize("sends_born", [False, True])
def test_commits_apply_once_through_a_failover(processes, tmp_path, sends_born):
    cluster, seqs = Cluster(processes, tmp_path, partitions=1), []

    def count(client):
        while len(seqs) < goal:
            seqs.append(client.decide(client.name_next(COUNT), sends_born))

    clients, goal = [Plain(next(iter(cluster.nodes))) for _ in range(4)], 10**9
    leader = [client.route()[0] for client in clients].pop()
    with ThreadPoolExecutor(4) as pool:
        workers = pool.map(count, clients)
        try:
            eventually(lambda: len(seqs) > 50)
            cluster.signal(leader, signal.SIGKILL)
        finally:
            goal = len(seqs) + 50
        list(workers)
    assert sorted(seqs) == list(range(1, len(seqs) + 1))


def test_a_conflict_is_not_run_when_it_is_repeated_after_a_crash(node):
    client = Plain(node.addr)
    guarded = client.name_next({"conditions": [{"key": b"n", "absent": False}], **COUNT})
    assert client.decide(guarded, moves_born=True) == "conflict"
    node.stop()
    node.start()
    other = Plain(node.addr)
    assert other.decide(other.name_next(COUNT), moves_born=True) == 1
    assert client.decide(guarded, moves_born=False) == "refused"
