"""A pool backs up on a schedule under a key, which changes while it runs. A partition that is added
takes over the pool's retention rules. One group, and then the whole pool, is restored with the new key.
"""

import time
from datetime import UTC, datetime

from rig import TMP, call, free_addrs, need, parse, run, spawn, stop, verdict, within

place, key, addrs = TMP / "place", TMP / "key", free_addrs(12)
place.mkdir()
old, new, secret = "01" * 32, "02" * 32, "q7Xw2Kp9Zr4"
key.write_text(old)
keyed, at = ("--backup-key", key), ("--addr", addrs[0], "--group", "acme")


def start(name, first, *flags):
    own = addrs[first : first + 6]
    text = f'cluster = "{name}"\nreplicas = 1\nshards = 16\ncatalogue = {own[3:]}\n[zones]\n'
    (TMP / name).write_text(text + f"z = {own[: 3 if first else 2]}\n")
    serve = ("serve", "--cluster", name, *keyed, *flags)
    return [spawn(*serve, "--listen", addr, "--dir", TMP / addr) for addr in own]


def saved(*flags):
    lines = parse(call("dump", "--from", place, "--group", "acme", *keyed, *flags).stdout)
    return [line["value"] for line in lines if "value" in line]


nodes = start("first", 0, "--backup-to", place, "--backup-every", "5s")
run("cluster", "init", TMP / "first", "--groups")
run("retention", "set", "--addr", addrs[0], "--groups", "--keys", "t/", "--after", "1s")
run("cluster", "add-partition", "--addr", addrs[0], "--groups", f"z={addrs[2]}")
run("cluster", "move", *at, "--to", 2)
run("put", *at, "t/1", "typing")
expired = within(60, lambda: run("get", *at, "t/1")[0].get("value") is None)

run("put", *at, "k", secret)
time.sleep(1.5)  # so that the moment is clear of both commits
moment = datetime.now(UTC).isoformat()
time.sleep(1.5)
need(within(60, lambda: saved() == [secret], 0.5), "no backup came")
key.write_text(f"{new}\n{old}\n")
run("backup", "rekey", "--from", place, *keyed)
key.write_text(new)
run("put", *at, "k", "later")
went_on = within(60, lambda: saved() == ["later"], 0.5)
then = within(60, lambda: saved("--at", moment) == [secret], 0.5)
for node in nodes:
    stop(node)
shown = [it for it in place.rglob("*") if it.is_file() and secret.encode() in it.read_bytes()]

start("second", 6)
run("cluster", "restore", TMP / "second", "--from", place, *keyed)
value = run("get", "--addr", addrs[6], "--group", "acme", "k")[0]["value"]
verdict(
    expired and went_on and then and not shown and value == "later",
    f"{expired=} {went_on=} {then=} {shown=} {value=}",
)
