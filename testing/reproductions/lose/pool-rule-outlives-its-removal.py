"""A follower takes no new connection while a partition is added, and then comes to lead. A rule of
the pool is removed, and no key may expire under it afterward. With `control` nothing is cut.
"""

import sys
import time

from isolation import isolate

isolate(network=True)

from pools import Pool

from rig import TMP, call, free_addrs, need, run, spawn, system, verdict, within

system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=1, replicas=3).form()
rule, acme = (*pool.at, "--groups", "--keys", "m/"), (*pool.at, "--group", "acme")


def has(key):
    return run("get", *acme, key)[0]["value"] is not None


def leader():
    nodes = run("status", *pool.at)[0]["nodes"]
    return next((pool.addrs.index(it["addr"]) for it in nodes if it["role"] == "leader"), None)


def hand_over():
    if (now := leader()) not in (late, None):
        call("cluster", "drain", pool.addrs[now], "--addr", pool.addrs[now])
        call("cluster", "drain", pool.addrs[now], "--addr", pool.addrs[now], "--cancel")
    return now == late


run("retention", "set", *rule, "--after", "1s")
late = next(n for n in pool.nodes(0) if n != leader())
port = pool.addrs[late].split(":")[1]
system("nft", "add table inet cut; add chain inet cut in { type filter hook input priority 0; }")
if "control" not in sys.argv:
    system("nft", f"add rule inet cut in tcp dport {port} tcp flags syn reject with tcp reset")
[new] = free_addrs(1)
spawn("serve", "--cluster", pool.name, "--dir", TMP / "new", "--listen", new)
run("cluster", "add-partition", f"z0={new}", "--groups", *pool.at)
pool.move("acme", 1)
run("put", *acme, "m/1", "goes")
need(within(30, lambda: not has("m/1")), "the rule did nothing")
system("nft", "delete table inet cut")
need(within(20, hand_over), "the follower did not come to lead")
run("retention", "remove", *rule)
need(not run("retention", "list", *pool.at, "--groups"), "the rule is still listed")
time.sleep(15)
run("put", *acme, "m/2", "stays")
time.sleep(6)
verdict(has("m/2"), f"with no rule, the key {'stayed' if has('m/2') else 'expired'}")
