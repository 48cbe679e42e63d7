"""A general gRPC tool needs nothing but the node's reflection."""

import json
import subprocess
from base64 import b64encode

from conftest import run


def test_grpcurl_lists_commits_and_reads(node):
    grpcurl = ["grpcurl", "-plaintext"]
    assert "shardroot.v1.Store" in run(*grpcurl, node.addr, "list").split()
    assert "rpc Commit" in run(*grpcurl, node.addr, "describe", "shardroot.v1.Store")

    def call(method, request):
        return [*grpcurl, "-d", json.dumps(request), node.addr, f"shardroot.v1.Store/{method}"]

    key, value = b64encode(b"greeting").decode(), b64encode(b"hi").decode()
    commit = {
        "conditions": [{"shard": 17, "key": key, "absent": True}],
        "ops": [{"put": {"shard": 17, "key": key, "value": value}}],
    }
    receipt = json.loads(run(*call("Commit", {"commit": commit})))
    got = json.loads(run(*call("Get", {"get": {"shard": 17, "key": key}})))
    assert got == {
        "head": {"seq": "1", "root": receipt["root"]},
        "value": {"value": value, "version": "1"},
    }
    again = subprocess.run(call("Commit", {"commit": commit}), capture_output=True, text=True)
    assert again.returncode != 0 and "Aborted" in again.stderr
