"""An `erase` that cannot end until a partition has left 0.4.0 (SHARDROOT_0_4) changes nothing."""

import os

from pools import Pool

import rig
from rig import call, need, run, verdict

need(os.environ.get("SHARDROOT_0_4"), "SHARDROOT_0_4 is not set")
new, rig.BIN = rig.BIN, os.environ["SHARDROOT_0_4"]
pool = Pool().form()
group = pool.group_in(0)
rig.BIN = new
for crew in [[2, 3, 4], [0]]:
    pool.kill(*crew)
    pool.start(*crew)
run("put", *pool.at, "--group", group, "k", "v")
done = call("erase", *pool.at, "--group", group, "--timeout", "5s")
value = run("get", *pool.at, "--group", group, "k")[0]["value"]
verdict("upgrade partition 1" in done.stderr and value == "v", f"the key is {value}: {done.stderr}")
