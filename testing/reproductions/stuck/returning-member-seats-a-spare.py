"""A machine that was replaced and emptied should stay a blank spare (bug 76).

One member is down while another is replaced. The replaced machine is emptied and started as a
spare. Then the member returns, with its own disk. Later the spare is named in a `replace`. With
`control` the member returns first.
"""

import shutil
import sys
import time

from rig import Cluster, call, need, run, verdict, within

OLD, SOUND, AWAY, NEW = range(4)
cluster = Cluster(spares=1).form()
addrs = cluster.addrs
cluster.stop(AWAY)
run("cluster", "replace", addrs[OLD], addrs[NEW], "--addr", addrs[SOUND])
cluster.addr = ",".join(addrs[1:])
cluster.stop(OLD)
shutil.rmtree(cluster.dirs[OLD])
for node in (AWAY, OLD) if "control" in sys.argv else (OLD, AWAY):
    cluster.start(node)
    time.sleep(3)
need(within(30, cluster.healthy), "the partition is not healthy")
is_seated = (cluster.dirs[OLD] / "member").exists()
done = call("cluster", "replace", addrs[NEW], addrs[OLD], "--addr", cluster.addr)
verdict(
    done.returncode == 0,
    f"the spare took a seat: {is_seated}; `replace` onto it exits {done.returncode} {done.stderr}",
)
