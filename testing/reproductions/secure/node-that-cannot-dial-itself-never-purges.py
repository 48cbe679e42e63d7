"""A source drops its copy once the move "is on every replica", and a purge waits only for copies and
backups.

Here every node reaches every other, but not its own address, as a container often cannot. The copy
must go, and the purge must end. With `control` each node can dial itself.
"""

import time

from named import CONTROL, NamedPool

from rig import TMP, call, need, run, verdict, within

pool = NamedPool()
for n in () if CONTROL else pool.all:
    own = TMP / f"hosts{n}"
    own.write_text(pool.hosts().replace(f"{pool.ips[n]} ", "127.0.9.9 "))  # Nothing listens there.
    shell = f'mount --bind {own} /etc/hosts && exec "$@"'
    pool.wraps[n] = ["unshare", "--mount", "sh", "-c", shell, "sh"]
pool.start().form()

sender, receiver = pool.group_in(0), pool.group_in(1)
pool.send(sender, receiver, "k")
need(within(20, lambda: pool.has(receiver, "k")), "the letter did not arrive")
run("cluster", "move", *pool.at, "--group", sender, "--to", 1)
dropped = within(40, lambda: all(it["state"] == "owned" for it in run("ranges", *pool.at)), 0.5)
call("erase", *pool.at, "--group", receiver)
began = time.monotonic()  # Just after a move, the manual says to wait some seconds and purge again.
while (purge := call("compact", *pool.at, "--group", receiver, "--purge")).returncode:
    if time.monotonic() - began > 45:
        break
    time.sleep(2)
need(pool.healthy(), "the pool is not healthy")
verdict(
    dropped and purge.returncode == 0,
    f"in a healthy pool, the source {'dropped' if dropped else 'kept'} its copy, "
    f"and the purge exited {purge.returncode} {purge.stderr[-130:]}",
)
