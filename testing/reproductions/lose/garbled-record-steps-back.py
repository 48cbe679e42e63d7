"""A killed lone node whose last record then has two wrong bits must keep that commit, or refuse to
open until its loss is accepted. The control flips none.
"""

from pathlib import Path

from rig import TMP, call, kill, lines, need, parse, run, serve, verdict


def crashed(mask: int) -> Path:
    store = TMP / f"store-{mask}"
    node, addr = serve(store, "--shards", 4)
    for n in (1, 2, 3):
        receipt = run("put", "--addr", addr, "--shard", 1, f"k{n}", f"VALUE{n}")[0]
        need(receipt["seq"] == n, "a put has another seq")
    kill(node)
    logs = [log for log in (store / "commits").iterdir() if b"VALUE3" in log.read_bytes()]
    need(logs, "no record carries the last value")
    for log in logs:
        log.write_bytes(log.read_bytes().replace(b"VALUE3", bytes([ord("V") ^ mask]) + b"ALUE3"))
    return store


def reopened(store: Path) -> int | None:
    done = call("apply", "--dir", store, stdin=lines([{"ops": []}]))
    return None if done.returncode else parse(done.stdout)[0]["seq"]


need(reopened(crashed(0)) == 3, "the control failed")
store = crashed(3)
if (seq := reopened(store)) is not None:
    verdict(seq == 3, f"seq 3 was saved, and the store opens at {seq}")
only_explains = call("salvage", "--dir", store).returncode != 0 and reopened(store) is None
call("salvage", "--dir", store, "--accept-data-loss")
verdict(
    only_explains and reopened(store) == 2 and not call("verify", "--dir", store).returncode,
    f"the store is refused, and once the loss is accepted it opens at {reopened(store)}",
)
