"""The manual's recipe brings a group back, and its `before` file keeps later commits (restore.md).

One follower is down, so `erase` deletes the keys and exits with 1. The operator starts that node and
runs the recipe again. With `letters`, all nodes run, and another group sends the group a counter's
increments during the first run. With `control` there is neither.
"""

import sys
import threading
import time
from datetime import UTC, datetime

from pools import Caller, Pool

import rig
from rig import TMP, call, need, run, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1, replicas=3).form()
run("put", *pool.at, "--group", "acme", "early", "backed-up")
run("put", *pool.at, "--group", "acme", "unread", "100000")
time.sleep(3)
moment = datetime.now(UTC).isoformat()
time.sleep(2)
run("put", *pool.at, "--group", "acme", "late", "saved-later")
time.sleep(3)
recipe = pool.recipe_for_one_group(backups, moment)


def follow():
    done = rig.launch.call(["sh", "-c", f"cd {TMP}\n{recipe}"], timeout=120)
    print(done.returncode, done.stderr[-300:])
    return done.returncode, run("get", *pool.at, "--group", "acme", "early")[0].get("value")


def send():
    caller, letter = Caller(*pool.at), [{"op": "add", "key": "unread", "by": 1}]
    while not ended.wait(0.01):
        caller.ask({"group": "zeta", "ops": [], "send": [{"group": "acme", "ops": letter}]})


ended, down = threading.Event(), []
if "letters" in sys.argv:
    threading.Thread(target=send, daemon=True).start()
    time.sleep(1)
elif "control" not in sys.argv:
    nodes = run("status", *pool.at)[0]["nodes"]
    down = [next(pool.addrs.index(it["addr"]) for it in nodes if it["role"] == "follower")]
    pool.kill(*down)
first = follow()
ended.set()
pool.start(*down)
if first[0]:
    time.sleep(2)
    need(within(30, lambda: not call("cluster", "status", "--check", *pool.at).returncode), "ill")
    need(follow() == (0, "backed-up"), "the second run failed")
is_kept = any("saved-later" in it.read_text() for it in TMP.glob("*.jsonl"))
verdict(
    is_kept and first[1],
    f"the first run gave {first[0]} and left early={first[1]}. A file has the later key: {is_kept}",
)
