"""Any root of the last week can be restored, also in an earlier epoch (backup.md, restore.md).

A partition is retired. The cluster is restored to a time before that, which proves too early, and then
to a time after it. With `control` the first restore is to a time after the retirement too,
and so leaves that partition out.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, need, run, verdict

from harness.launch import three_zones, topology

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", "--history", "5s").form()
group = pool.group_in(1)
left = [pool.addrs[0], *pool.addrs[2:]]
settings = dict(cluster=pool.name, replicas=1, catalogue=left[1:])
(short := TMP / "short.toml").write_text(topology(three_zones(left), [left[:1]], **settings))


def write(value):
    run("put", *pool.at, "--group", group, "k", value)
    time.sleep(3)
    moment = datetime.now(UTC).isoformat()
    time.sleep(3)
    return moment


def restore(moment, layout, *flags):
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it, ignore_errors=True)
    pool.start(*pool.children)
    command = "cluster", "restore", "--from", backups, layout, "--take-over"
    return call(*command, "--at", moment, *flags)


before = write("before")
pool.retire(1)
after, wanted = write("after"), write("wanted")
write("bad")
first = restore(after, short) if "control" in sys.argv else restore(before, pool.topology)
need(not first.returncode, first.stderr)
time.sleep(4)
for flags in [short], [pool.topology], [pool.topology, "--accept-data-loss", "--in-flight=keep"]:
    if not (done := restore(wanted, *flags)).returncode:
        break
    print(why := done.stderr.split("error:")[-1])
else:
    verdict(False, f"no topology or flag gives that time: {why}")
value = run("get", *pool.at, "--group", group, "k")[0]["value"]
verdict(value == "wanted", f"the key is {value}")
