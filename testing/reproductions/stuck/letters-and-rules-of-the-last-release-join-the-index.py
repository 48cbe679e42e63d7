"""What SHARDROOT_PREVIOUS has left is still found once its copies have been given an index.

That release leaves a rule, a kept letter and a waiting one. The pool is upgraded, and then the senders'
node restarts, so that it knows only the index.
"""

import subprocess
import time

from pools import Pool

import rig
from rig import lines, need, run, stop, verdict, within

own = rig.use_previous_release()
pool = Pool().form()
early, late, ruled = (pool.group_in(0, it) for it in ("early", "late", "ruled"))
forgotten, receiver = pool.group_in(1, "forgotten"), pool.group_in(1, "r")
SECRET = "a-value-that-must-go"


def send(sender: str, to: str) -> None:
    letter = {"group": to, "ops": [{"op": "put", "key": "k", "value": SECRET}]}
    run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}]))


def has(group: str, key: str = "k") -> bool:
    return run("get", *pool.at, "--group", group, key)[0]["value"] is not None


def files_have(text: str) -> bool:
    return not subprocess.run(["grep", "-rqa", text, pool.dirs[0]], check=False).returncode


def restart(*nodes: int) -> None:
    for n in nodes:
        stop(pool.children[n])
    pool.start(*nodes)


send(early, forgotten)
need(within(30, lambda: has(forgotten)), "the first letter does not arrive")
rule = {"op": "set_retention", "keys": "m/", "after": "2s"}
run("apply", *pool.at, stdin=lines([{"group": ruled, "ops": [rule]}]))
stop(pool.children[1])
send(late, receiver)

rig.BIN = own
restart(0, 2, 3, 4)
pool.start(1)
need(within(120, lambda: files_have("s/listed/")), "no copy gets an index")
time.sleep(3)

restart(0)
run("put", *pool.at, "--group", ruled, "m/1", "v")
has_come = within(30, lambda: has(receiver))
has_expired = within(60, lambda: not has(ruled, "m/1"))
for group in forgotten, receiver:
    run("erase", *pool.at, "--group", group)
    run("compact", *pool.at, "--group", group, "--purge")
is_left = files_have(SECRET) or files_have(forgotten)
verdict(
    has_come and has_expired and not is_left,
    f"the letter came: {has_come}; the rule ran: {has_expired}; a kept one is left: {is_left}",
)
