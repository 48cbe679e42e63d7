"""One flipped bit in a saved record of a killed lone node should be repaired or be an error, never
an earlier root.

The record lies within one 512-byte sector, and its header is whole. A sector is written whole or
not at all, so no crash can have torn it. The second case kills the node again after a restart and
five idle seconds, by when a checkpoint should vouch for it.
"""

import time

from rig import TMP, call, kill, lines, need, parse, run, serve, verdict


def trial(name: str, restart: bool) -> str | None:
    store = TMP / name
    node, addr = serve(store, "--shards", 8)
    run("put", "--addr", addr, "--shard", 1, "first", "v")
    receipt = run("put", "--addr", addr, "--shard", 1, "second", "THE-LAST-MESSAGE")[0]
    kill(node)
    if restart:
        node, addr = serve(store)
        time.sleep(5)
        kill(node)
    segment = next(
        file for file in (store / "commits").iterdir() if b"THE-LAST-MESSAGE" in file.read_bytes()
    )
    at = segment.read_bytes().index(b"THE-LAST-MESSAGE")
    need(at % 4096 < 480, "the record is longer than a sector")
    with segment.open("r+b") as file:
        file.seek(at)
        file.write(b"U")
    verified = call("verify", "--dir", store).returncode
    done = call(
        "apply", "--dir", store, stdin=lines([{"reads": [{"get": {"shard": 1, "key": "second"}}]}])
    )
    if done.returncode or parse(done.stdout)[0]["seq"] >= receipt["seq"]:
        return None
    return f"saved seq {receipt['seq']}, verify exits {verified}, reopened at seq {parse(done.stdout)[0]['seq']} with exit 0"


found = {"killed": trial("killed", False), "killed again when idle": trial("again", True)}
verdict(
    not any(found.values()), "; ".join(f"{case}: {what or 'right'}" for case, what in found.items())
)
