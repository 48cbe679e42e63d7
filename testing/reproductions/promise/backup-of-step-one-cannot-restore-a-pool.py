"""upgrading.md: going back takes a restore of the backups that step 1 keeps.

A pool of SHARDROOT_PREVIOUS is upgraded, with a new `--backup-to` as that step says. The machines are then
emptied, and that release restores them from its own destination.
"""

import shutil

from pools import Pool

import rig
from rig import TMP, await_listening, call, need, run, stop, verdict, within

new, old = rig.use_previous_release(), rig.BIN
(before := TMP / "before").mkdir()
(after := TMP / "after").mkdir()
pool = Pool("--backup-to", before, "--backup-every", "1s", partitions=1, replicas=3).form()
group, own_flags = (*pool.at, "--group", "acme"), pool.flags


def back_up(value, place):
    run("put", *group, "k", value)
    dump = "dump", "--from", place, "--group", "acme"
    need(within(60, lambda: f'"{value}"' in call(*dump).stdout, 0.3), f"{place} has no backup")


back_up("old", before)
rig.BIN, pool.flags = new, ("--backup-to", after, "--backup-every", "1s")
for n in reversed(range(len(pool.addrs))):
    stop(pool.children[n])
    pool.start(n)
    is_well = within(60, lambda: not call("cluster", "status", *pool.at, "--check").returncode)
    need(is_well, call("cluster", "status", *pool.at).stdout)
back_up("new", after)
pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
rig.BIN, pool.flags = old, own_flags
pool.start(*pool.children)
await_listening(*pool.addrs)
done = call("cluster", "restore", "--from", before, pool.topology, "--take-over")
is_back = not done.returncode and run("get", *group, "k")[0]["value"] == "old"
verdict(is_back, f"`cluster restore` exits {done.returncode}: {done.stderr}")
