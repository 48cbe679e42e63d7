"""A client made from the .proto files and docs/reference/api.md alone."""

import hashlib
import random
import sys
import time
from pathlib import Path

import grpc
from grpc_tools import protoc

from rig import TMP

PROTO = Path(__file__).resolve().parents[2] / "crates/wire/proto"
# Under another folder, since the Python client has the name `shardroot`.
(TMP / "pb").mkdir()
for path in PROTO.rglob("shardroot/v1/*.proto"):
    (TMP / "pb" / path.name).write_text(path.read_text().replace('"shardroot/v1/', '"pb/'))
OUT = [f"-I{TMP}", f"--python_out={TMP}", f"--grpc_python_out={TMP}"]
assert not protoc.main(["protoc", *OUT, *map(str, (TMP / "pb").glob("*.proto"))])
sys.path.append(str(TMP))

from pb import commit_pb2 as commits  # noqa: E402, F401
from pb import common_pb2 as common  # noqa: E402
from pb import feed_pb2 as feeds  # noqa: E402, F401
from pb import feed_pb2_grpc, groups_pb2_grpc, store_pb2_grpc  # noqa: E402
from pb import groups_pb2 as groups  # noqa: E402
from pb import node_pb2 as nodes  # noqa: E402
from pb import read_pb2 as reads  # noqa: E402, F401
from pb import store_pb2 as stores  # noqa: E402, F401

OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
    ("grpc.enable_http_proxy", 0),
]


class Node:
    def __init__(self, addr):
        channel = grpc.insecure_channel(addr, OPTIONS)
        self.addr, self.store = addr, store_pb2_grpc.StoreStub(channel)
        self.groups = groups_pb2_grpc.GroupsStub(channel)
        self.feeds = feed_pb2_grpc.FeedsStub(channel)


def covers(positions, group):
    at = hashlib.sha256(group).hexdigest()[:12]
    return any(it[:12] <= at <= it[-12:] for it in positions.split(",") if it)


def verdict_of(error):
    trailers = dict(error.trailing_metadata() or ())
    return trailers.get("shardroot-error", "unknown"), trailers.get("shardroot-cause", "")


class Fleet:
    """A group of None stands for the plain partition 0."""

    def __init__(self, crews):
        self.crews = [[Node(addr) for addr in crew] for crew in crews]
        self.seen, self.origins = [0] * len(crews), {}
        # By partition, each fence in turn, with the first `seq` that was seen under it.
        self.runs = [{} for _ in crews]
        for partition in range(len(crews)):
            self.leader(partition)

    def leader(self, partition):
        while True:
            for node in random.sample(self.crews[partition], len(self.crews[partition])):
                try:
                    info = node.store.Locate(nodes.LocateRequest(), timeout=0.3)
                except grpc.RpcError:
                    continue
                if info.role == nodes.ROLE_LEADER:
                    self.origins.setdefault(partition, (info.store_id, info.epoch))
                    self.runs[partition].setdefault(info.fence, info.head.seq)
                    return node, info
            time.sleep(0.05)

    def saw(self, partition, seq):
        self.seen[partition] = max(self.seen[partition], seq)

    def header(self, partition, **more):
        (store, epoch), seen = self.origins[partition], self.seen[partition]
        return common.Header(
            version=1, partition=partition, store_id=store, epoch=epoch, seen_seq=seen, **more
        )

    def any(self, partition):
        return random.choice(self.crews[partition])

    def route(self, group):
        """The partition and tenure of `group`."""
        while group is not None:
            partition = random.randrange(len(self.crews))
            try:
                request = groups.RangesRequest(header=self.header(partition))
                found = self.any(partition).groups.Ranges(request, timeout=0.5)
            except grpc.RpcError:
                time.sleep(0.02)
                continue
            self.saw(partition, found.seq)
            for it in found.ranges:
                if it.state == groups.RANGE_STATE_OWNED and covers(it.positions, group):
                    return partition, it.tenure
            time.sleep(0.002)
        return 0, 0
