"""Each letter of a commit that its sender has applies once (groups.md), after a recovery too.

A cut-off leader writes a commit with a letter, and dies. The other two go on without it, send
the same receiver a later letter, and are lost. The first is forced to recover, and so has the commit.
Its letter must arrive. With `control` the other two send no letter.
With `retry` they save that commit too, as its client sends it again. Its letter must not come twice.
"""

import contextlib
import ctypes
import sys
import threading
import time

from pools import Pool

from rig import call, lines, need, parse, run, system, verdict, within
from shardroot import Client, Commit, Unknown

CLONE_NEWNET = 0x4000_0000
need(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "this needs root")
system("ip", "link", "set", "lo", "up")
pool = Pool(replicas=3).form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")


def has(group: str, key: str) -> bool:
    return any(it.get("value") for it in parse(call("get", *pool.at, "--group", group, key).stdout))


is_retried = "retry" in sys.argv
hasty = Client(pool.at[1], timeout=60 if is_retried else 2).group(sender)
hasty.commit(Commit().put("", "k", "v"))
members = run("status", *pool.at, "--partition", 1)[0]["nodes"]
[leader] = [pool.addrs.index(it["addr"]) for it in members if it["role"] == "leader"]
others = set(pool.nodes(1)) - {leader}
ports = ",".join(pool.addrs[n].split(":")[1] for n in others)
rule = f"type filter hook output priority 0; tcp dport {{ {ports} }} reject with tcp reset;"
system("nft", f"table ip cut {{ chain out {{ {rule} }}; }}")
transfer = Commit().put("", "debit", "1").send(receiver, Commit().add("", "credit", 1))
if is_retried:
    threading.Thread(target=hasty.commit, args=[transfer]).start()
    time.sleep(2)
else:
    with contextlib.suppress(Unknown):
        hasty.commit(transfer)
        need(False, "a follower had the commit")
pool.kill(leader)

system("nft", "delete table ip cut")
need(not is_retried or within(40, lambda: has(receiver, "credit")), "the retry did not come")
ops = [{"op": "put", "lane": "", "key": "later", "value": "1"}]
letters = [] if "control" in sys.argv else [{"group": receiver, "ops": ops}]
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": ops, "send": letters}]))
need(not letters or within(20, lambda: has(receiver, "later")), "the later letter did not come")
need(has(sender, "debit") == is_retried, "the others have the commit")
pool.kill(*others)

pool.start(leader)
recover = "cluster", "force-recover", "--partition", 1, "--accept-data-loss"
need(within(30, lambda: call(*recover, *pool.at).returncode == 0, 1), "it cannot be recovered")
need(within(30, lambda: has(sender, "debit")), "the recovery dropped the commit")
has_come = within(15, lambda: has(receiver, "credit"), 0.5)
dump = call("dump", *pool.at, "--group", sender).returncode
times = has_come and int(run("get", *pool.at, "--group", receiver, "credit")[0]["value"])
verdict(times == 1, f"the debit is there; its letter came {times:d} times; a dump exits {dump}")
