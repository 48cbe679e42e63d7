"""`--seq` means the newest history, and a restore never falls back by itself (P260, P248, P83).

A partition is recreated from an earlier root, and gives `seq` 2 to a new commit. The record of its
one scheduled backup then goes missing. A plain restore notices. One with `--seq 2` must too, and not
give the commit that the recreation dropped. With `control` the record stays.
"""

import sys
import time

from rig import TMP, call, free_addrs, kill, need, parse, run, spawn, stop, verdict, within

from harness.launch import three_zones, topology

(backups := TMP / "backups").mkdir()
place, addrs = backups / "partition-1", free_addrs(3)
SCHEDULE = ("--backup-to", backups, "--backup-every", "1s")


def start(n, *flags):
    return spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addrs[n], *flags)


def put(value):
    return run("put", "--addr", addrs[0], "--partition", 1, "--shard", 0, "k", value)[0]


def await_backup(receipt):
    def is_there():
        listed = parse(call("backup", "list", "--from", place).stdout)
        return any(it.get("root") == receipt["root"] for it in listed)

    need(within(30, is_there, 0.2), "no backup came")
    time.sleep(2)


start(0)
node, crews = start(1, *SCHEDULE), [[addrs[0]], [addrs[1]]]
(TMP / "t.toml").write_text(
    topology(three_zones(addrs[:2]), crews, cluster="c", replicas=1, shards=4)
)
run("cluster", "init", TMP / "t.toml")
first = put("first")
await_backup(dropped := put("dropped"))
kill(node)
run("restore", "--from", place, "--dir", TMP / "n2", "--seq", first["seq"])
node = start(2)
run("cluster", "add-partition", "--recreate", 1, f"east={addrs[2]}", "--addr", addrs[0])
need((kept := put("kept"))["seq"] == dropped["seq"], "the seq was not used again")
stop(node)
node = start(2, *SCHEDULE)
await_backup(kept)
kill(node)
if "control" not in sys.argv:
    max((place / "backups").glob("*.backup")).unlink()
    need(call("restore", "--from", place, "--dir", TMP / "newest").returncode, "it is not missed")

done = call("restore", "--from", place, "--dir", TMP / "look", "--seq", kept["seq"])
if done.returncode:
    verdict("control" not in sys.argv, f"the restore is refused: {done.stderr}")
value = run("get", "--dir", TMP / "look", "--shard", 0, "k")[0]["value"]
verdict(value == "kept", f"restore --seq exits 0, and gives the commit that was {value}")
