"""A gateway with `--max-stale` reads from a standby that is cut off from the other nodes. It sees a
new value in some other way, and then gets the key. That must not be the old one.
"""

from isolation import isolate

isolate(network=True)

import json
import subprocess
import threading
from collections.abc import Callable
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import ProxyHandler, Request, build_opener

from rig import TMP, Json, await_listening, need, next_line, run, spawn, system, verdict, within

from harness.launch import topology

ZONES = ["a", "b", "c"] * 2 + ["a", "wa", "third"] + ["wa", "wb", "wc"] * 2
ADDRS = [f"127.0.1.{n + 1}:7400" for n in range(len(ZONES))]
GID, POOL, HTTP = 61000, ("--addr", ADDRS[0]), build_opener(ProxyHandler({}))


def zones(nodes: range) -> dict[str, list[str]]:
    return {ZONES[it]: [ADDRS[n] for n in nodes if ZONES[n] == ZONES[it]] for it in nodes}


def cut(*calls: tuple[list[int], list[str]]) -> Callable[[], None]:
    """Drops the connections that processes of these groups make to these nodes, both ways."""
    rules = ""
    for gids, addrs in calls:
        gids, hosts = ",".join(map(str, gids)), ",".join(it.split(":")[0] for it in addrs)
        rules += f"meta skgid {{ {gids} }} ip daddr {{ {hosts} }} tcp dport 7400 ct mark set 1;"
    system("nft", f"add chain ip cuts drops {{ {rules} ct mark 1 drop; }}")
    return lambda: system("nft", "flush chain ip cuts drops")


def ask(gateway: str, path: str, request: Json | None = None) -> str:
    body = request and json.dumps(request).encode()
    asked = Request(f"http://{gateway}/v1/{path}", body, {"Content-Type": "application/json"})
    try:
        return HTTP.open(asked, timeout=200).read().decode()
    except HTTPError as failure:
        return failure.read().decode()


def get_after(how: str) -> str:
    """What a get gives, once the gateway has seen the new value in that way."""
    group = ("--group", how, *POOL)
    home, get = run("locate", *group)[0]["partition"], {"group": how, "get": {"key": "k"}}
    seq = run("put", *group, "k", "old")[0]["seq"]
    crew = lambda: run("cluster", "status", *POOL)[0]["partitions"][home]["nodes"]  # noqa: E731
    need(within(90, lambda: all(it.get("seq", 0) >= seq for it in crew()), 0.5), "a standby lags")
    members = [it["addr"] for it in crew()]
    near = next(it for it in members if ADDRS.index(it) >= 9)
    heal = cut(([0], [it for it in members if it != near]))
    flags = ("--addr", near, "--listen=127.0.0.1:0", "--max-stale=1h", "--timeout=90s")
    gateway = next_line(spawn("gateway", *flags, stdout=subprocess.PIPE))["addr"]
    need('"old"' in ask(gateway, "apply", get), "the standby does not answer")
    heal()
    if how == "conflict":
        # A later search for the leader would tell it of the new seq.
        ask(gateway, "apply", {"group": how, "ops": [{"op": "put", "key": "other", "value": ""}]})

    own, others = GID + ADDRS.index(near), [it for it in ADDRS if it != near]
    heal = cut(([own], others), ([GID + ADDRS.index(it) for it in others], [near]))
    if how != "conflict":
        run("cluster", "move", *group, "--to", 1 - home)
        cursor = quote(run("watch", "--no-follow", *group)[-1]["cursor"])
    run("put", *group, "k", "new")
    if how == "conflict":
        seen = ask(
            gateway, "apply", {"group": how, "if": [{"key": "k", "value": "old"}], "ops": []}
        )
    else:
        start = "snapshot" if how == "snapshot" else f"from={cursor}"
        seen = ask(gateway, f"watch?group={how}&no_follow&{start}")
    need('"new"' in seen or '"error":"conflict"' in seen, f"it saw {seen}")
    # A right answer may have to wait for the standby.
    (healing := threading.Timer(2, heal)).start()
    found = json.loads(ask(gateway, "apply", get))
    healing.join()
    return found.get("value") or found["error"]


system("ip", "link", "set", "lo", "up")
hook = "type filter hook output priority 0; ct state new; jump drops;"
system("nft", f"table ip cuts {{ chain drops {{ }}; chain out {{ {hook} }}; }}")
for n, addr in enumerate(ADDRS):
    flags = ("--cluster=t", "--dir", TMP / str(n), "--listen", addr, "--memory=64MiB")
    spawn("serve", *flags, group=GID + n)
await_listening(*ADDRS)
settings = dict(cluster="t", shards=16, catalogue=ADDRS[6:9])
(TMP / "home.toml").write_text(topology(zones(range(9)), [ADDRS[:3], ADDRS[3:6]], **settings))
(TMP / "west.toml").write_text(topology(zones(range(9, 15))))
run("cluster", "init", "--groups", TMP / "home.toml")
run("cluster", "auto", "--balance=off", *POOL)
run("cluster", "region", "add", "west", TMP / "west.toml", *POOL)
found = {how: get_after(how) for how in ("snapshot", "resumed", "conflict")}
verdict(set(found.values()) == {"new"}, f"after each, a get gave {found}")
