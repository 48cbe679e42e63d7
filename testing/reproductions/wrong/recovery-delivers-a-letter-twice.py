"""Each letter applies once (groups.md), after a forced recovery too.

A cut-off leader writes a commit with a letter, and crashes. The client's own retry saves the commit on
the other two. They are then lost, and the first is forced to recover.
The receiver, in a healthy partition, must have one credit. With `control` the commit is
first sent once the leader has crashed.
"""

import ctypes
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import call, need, parse, run, system, verdict, within
from shardroot import Client, Commit


def value(group: str, key: str) -> str | None:
    return parse(call("get", *pool.at, "--group", group, key).stdout)[0].get("value")


CLONE_NEWNET = 0x4000_0000
need(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "this needs root")
system("ip", "link", "set", "lo", "up")
pool = Pool(replicas=3).form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
patient, hasty = (Client(pool.at[1], timeout=it).group(sender) for it in (60, 2))
for client in (patient, hasty):
    client.commit(Commit().put("", "k", "v"))
members = run("status", *pool.at, "--partition", 1)[0]["nodes"]
[leader] = [pool.addrs.index(it["addr"]) for it in members if it["role"] == "leader"]
others, threads = set(pool.nodes(1)) - {leader}, ThreadPoolExecutor()
transfer = Commit().add("", "debit", 1).send(receiver, Commit().add("", "credit", 1))

ports = ",".join(pool.addrs[n].split(":")[1] for n in others)
rule = f"type filter hook output priority 0; tcp dport {{ {ports} }} reject with tcp reset;"
system("nft", f"table ip cut {{ chain out {{ {rule} }}; }}")
threads.submit(hasty.commit, Commit().put("", "other", "v"))
time.sleep(0.002)
if "control" in sys.argv:
    pool.kill(leader)
receipt = threads.submit(patient.commit, transfer)
time.sleep(0.3)
pool.kill(leader)
time.sleep(2)
system("nft", "delete table ip cut")
receipt.result()
need(within(20, lambda: value(receiver, "credit") == "1"), "the letter did not come")
pool.kill(*others)

pool.start(leader)
recover = "cluster", "force-recover", "--partition", 1, "--accept-data-loss"
need(within(30, lambda: call(*recover, *pool.at).returncode == 0, 1), "it cannot be recovered")
need(within(30, lambda: value(sender, "k")), "the sender is not served")
is_doubled = within(10, lambda: value(receiver, "credit") == "2", 0.5)
verdict(not is_doubled, f"debit {value(sender, 'debit')}, credit {value(receiver, 'credit')}")
