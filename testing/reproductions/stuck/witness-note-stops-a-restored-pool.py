"""A pool that is restored from sound backups serves, and no node is taken for an old disk.

A pool of lone nodes is restored once. Its backups are then restored by hand
and given to `cluster init` (`drill`: `cluster restore` under another name). With `control` there is no first restore.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, await_listening, call, need, run, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form()
groups = pool.group_in(0), pool.group_in(1)


def start_blank(pool: Pool) -> None:
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it, ignore_errors=True)


def serves(pool: Pool) -> bool:
    return all(
        not call("put", *pool.at, "--group", it, "k", "v", "--timeout", "2s").returncode
        for it in groups
    )


need(serves(pool), "it does not serve")
time.sleep(4)
if "control" not in sys.argv:
    start_blank(pool)
    pool.start(*range(5))
    await_listening(*pool.addrs)
    run("cluster", "restore", "--from", backups, pool.topology, "--take-over")
    need(within(60, lambda: serves(pool)), "the first restore does not serve")
time.sleep(5)
pool.kill()
new = Pool(name="drill")
if "drill" in sys.argv:
    await_listening(*new.addrs)
    done = call("cluster", "restore", "--from", backups, new.topology)
else:
    start_blank(new)
    for n in 0, 1:
        run("restore", "--from", backups / f"partition-{n}", "--dir", new.dirs[n])
    new.start(*range(5))
    await_listening(*new.addrs)
    done = call("cluster", "init", new.topology, "--groups")
if not done.returncode and within(20, lambda: serves(new)):
    time.sleep(3)
    if serves(new):
        verdict(True, "it serves")
is_old = "on an old copy" in call("cluster", "status", *new.at).stdout
for n in 0, 1:
    call(
        "cluster",
        "force-recover",
        "--partition",
        n,
        "--accept-data-loss",
        *new.at,
        "--timeout",
        "10s",
    )
call("cluster", "init", new.topology, "--groups", "--timeout", "10s")
is_mended = within(15, lambda: serves(new))
verdict(
    False,
    f"exit {done.returncode}; taken for an old disk: {is_old}; force-recover helps: {is_mended}",
)
