"""A refused commit has had no effect, also under an identity that no client's `identity()` made.

Commits' letters arrive. Their lone node starts from an earlier snapshot, and grows to three. No
repeat of those commits may be refused. With `moved` their group moves instead, twice, to partitions
that were never lone. With `control` it stays on the lone node.
"""

import shutil
import signal
import sys

from pools import Caller, chosen_pool

from rig import TMP, free_addrs, need, run, spawn, verdict, within
from shardroot import Client, Commit, Refused, Unknown

pool = chosen_pool()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
letter = {"group": receiver, "ops": [{"op": "add", "key": "n", "by": 1}]}


def ask(client, n=1, send=(letter,), **id):
    commit = {"group": sender, "ops": [{"op": "put", "key": "k", "value": "v"}], "send": send}
    return Caller(*pool.at).ask(commit | {"id": {"client": client, "n": n, **id}})


def ask_under(group, identity):
    try:
        group.commit(Commit().put("", "k", "v").send(receiver, Commit().add("", "n", 1)), identity)
    except (Refused, Unknown) as error:
        return type(error).__name__.lower()


def born():
    return run("locate", *pool.at, "--group", sender)[0]["born"]


def letters():
    return [it["value"] for it in run("dump", *pool.at, "--group", receiver)[1:]]


first = born()
pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)
need("seq" in ask("by-hand", born=first) and "seq" in ask("bare"), "they were not saved")
need(within(20, lambda: letters() == ["2"]), "the letters did not come")
pool.kill(1)
shutil.rmtree(pool.dirs[1])
(TMP / "snapshot").rename(pool.dirs[1])
is_revived = pool.start_lone(1)
need("seq" in ask("bare", n=2, send=()), "the later commit was not saved")
if "moved" in sys.argv:
    for partition in (2, 3):
        new = dict(zip("abc", free_addrs(3), strict=True))
        for addr in new.values():
            spawn("serve", "--cluster", pool.name, "--dir", TMP / addr, "--listen", addr)
        run("cluster", "add-partition", *pool.at, "--groups", *map("=".join, new.items()))
        pool.move(sender, partition)
elif "control" not in sys.argv:
    pool.grow(1)
# An `Unknown` has these with the `born`s 0 and 1.
heard = [ask("by-hand", born=first), ask("by-hand", born="0"), ask("bare"), ask("bare", born="1")]
heard, due = [it.get("error") for it in heard], ["unknown"] * 4
if "moved" in sys.argv:
    # No lone node can have run this one.
    later, group = born(), Client(pool.at[1]).group(sender)
    # After a revival, as after a restore, only an identity with a `home` shows that it is later.
    identity = group.identity("later", 1)
    pool.move(sender, 2)
    heard.append(
        ask_under(group, identity) if is_revived else ask("later", born=later).get("error")
    )
    due.append("refused")
verdict(heard == due, f"the letters came, and the repeats heard {heard}")
