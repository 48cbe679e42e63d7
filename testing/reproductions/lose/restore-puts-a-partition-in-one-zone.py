"""A pool is made as the Helm chart makes it, and restored onto blank nodes of the same names. The
scheduler has spread those evenly, but not as before, and each is told its zone. One zone is then
lost, and every partition should go on. With `control` each node is in the zone that it had.
"""

import shutil
import sys
import time

from rig import TMP, call, free_addrs, kill, lines, need, parse, run, spawn, verdict, within

addrs, children = free_addrs(12), {}
nodes, catalogue, at = addrs[:9], addrs[9:], ("--addr", ",".join(addrs))
(backups := TMP / "backups").mkdir()
grow = ("cluster", "grow", "--cluster", "prod", "--partitions", 2, "--shards", 32, *nodes)
grow += ("--catalogue", ",".join(catalogue))


def start(zones: str) -> dict[str, str]:
    for n, (addr, zone) in enumerate(zip(addrs, zones, strict=True)):
        where = "--cluster", "prod", "--dir", TMP / f"n{n}", "--listen", addr, "--zone", zone
        flags = "--memory", "32MiB", "--backup-to", backups, "--backup-every", "1s"
        children[addr] = spawn("serve", *where, *flags, "--idle-when-retired")
    return dict(zip(addrs, zones, strict=True))


def lose(gone: list[str]) -> None:
    for addr in gone:
        kill(children[addr])
        shutil.rmtree(TMP / f"n{addrs.index(addr)}", ignore_errors=True)


def ask(request: dict) -> list[dict]:
    requests = lines(request | {"group": f"g{n}"} for n in range(20))
    return parse(call("apply", *at, "--timeout", "20s", stdin=requests).stdout)


def save(value: str) -> None:
    put = {"ops": [{"op": "put", "lane": "l", "key": "k", "value": value}]}
    need(sum("seq" in it for it in ask(put)) == 20, "a commit failed")


start("abcabcabc" + "abc")
run(*grow, "--create")
run("cluster", "auto", *at, "--balance", "off")
save("old")
time.sleep(5)
lose(addrs)
zones = start(("abcabcabc" if "control" in sys.argv else "aaabbbccc") + "abc")
# "If the new machines have the old addresses, you can leave the file out."
done = call("cluster", "restore", "--from", backups, "--take-over")
if done.returncode and "zone" in done.stderr:
    verdict(True, f"it refuses: {done.stderr}")
need(done.returncode == 0, f"the restore failed: {done.stderr[-200:]}")
run(*grow)  # The next `helm upgrade`.
save("new")
is_healthy = within(30, lambda: call("cluster", "status", *at, "--check").returncode == 0, 0.5)
need(is_healthy, "the restored pool is not called healthy")
lose([addr for addr, zone in zones.items() if zone == "a"])
time.sleep(3)
gets = [("get", *at, "--timeout", "3s", "--group", f"g{n}", "--lane", "l", "k") for n in range(20)]
count = sum(it.get("value") == "new" for get in gets for it in parse(call(*get).stdout))
verdict(
    count == 20,
    f"the pool was healthy, and after the loss of one zone {count} of 20 groups are left",
)
