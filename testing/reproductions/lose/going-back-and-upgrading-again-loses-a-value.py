"""A key never goes early, and no read shows one after its deadline, also in a pool that has gone back once.

A pool of SHARDROOT_PREVIOUS is upgraded, and a status with a timer is saved. The operator goes back with the
old release's `cluster restore` of the scheduled backups, which that release takes with no warning. There the
status expires, a lasting one is saved, and so is a disappearing message. The pool is then upgraded again.
A commit that only has a condition on the lasting status deletes it, and the message never goes.
With `control` the backups are from before the first upgrade. A refusal of the restore holds too.
"""

import shutil
import sys
import time

from pools import Pool

import rig
from rig import TMP, await_listening, call, lines, need, run, stop, verdict, within

new, old = rig.use_previous_release(), rig.BIN
(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s", partitions=1, replicas=3).form()
group = *pool.at, "--group", "acme"


def upgrade():
    rig.BIN = new
    for n in reversed(range(len(pool.addrs))):
        stop(pool.children[n])
        pool.start(n)
        need(
            within(60, lambda: not call("cluster", "status", *pool.at, "--check").returncode),
            "unwell",
        )

    def levels():
        return {
            n["level"]
            for n in run("cluster", "status", *pool.at, "--all")[0]["partitions"][0]["nodes"]
        }

    need(within(60, lambda: levels() == {6}), "the level does not rise")
    time.sleep(2)


def get(key):
    return run("get", *group, key)[0]["value"]


run("put", *group, "older", "x", "--expire-after=1h")
if "control" not in sys.argv:
    upgrade()
run("put", *group, "status", "back soon", "--expire-after=8s")
need(
    within(6, lambda: "back soon" in call("dump", "--from", place, "--group", "acme").stdout),
    "no backup",
)
pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
rig.BIN = old
pool.start(*pool.children)
await_listening(*pool.addrs)
done = call("cluster", "restore", "--from", place, pool.topology, "--take-over")
if done.returncode:
    verdict(True, f"the old release refuses those backups: {done.stderr}")
need(within(30, lambda: not get("status"), 0.3), "the status does not expire")
run("put", *group, "status", "for good")
run("put", *group, "code", "4711", "--expire-after=20s")
deadline = time.monotonic() + 20
upgrade()
need(time.monotonic() < deadline - 1, "the upgrade took too long")
need(get("status") == "for good", "the status is gone already")
guarded = {
    "if": [{"key": "status", "value": "for good"}],
    "ops": [{"op": "put", "key": "k", "value": "v"}],
}
answer = call("apply", *group, stdin=lines([guarded])).stdout
need('"invalid"' not in answer, answer)
time.sleep(deadline + 5 - time.monotonic())
status, code = get("status"), get("code")
verdict(
    status == "for good" and not code,
    f"the lasting status reads {status}; 5 s after its deadline the message reads {code}; the guarded commit got {answer[:90]}",
)
