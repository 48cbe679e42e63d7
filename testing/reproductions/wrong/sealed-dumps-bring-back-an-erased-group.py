"""Dumps of a whole pool with `--sealed` must not give a group that was erased after its move."""

import sys

from pools import Pool

from rig import call, lines, need, parse, run, verdict, within

pool = Pool(replicas=3).form(linger="5m")  # The default.
group = pool.group_in(0)
message = {"op": "put", "lane": "c/9", "key": "m/1", "value": "hi"}
run("apply", *pool.at, "--group", group, stdin=lines([{"ops": [message]}]))
pool.move(group, 1)
run("erase", *pool.at, "--group", group)
if "control" in sys.argv:
    run("apply", *pool.at, "--group", group, stdin=lines([{"ops": [message | {"key": "new"}]}]))

position = run("locate", *pool.at, "--group", group)[0]["position"]
found, tenures = [], []
for partition in range(2):
    pool.return_root(partition)
    directory = pool.dirs[pool.nodes(partition)[0]]
    command = "dump", "--dir", directory, "--groups", "--sealed"
    need(within(20, lambda it=command: call(*it).returncode == 0), "the dump fails")
    head, *entries = parse(call(*command).stdout)
    for it in head.get("tenures", []):
        tenures += [it["tenure"] for first, last in it["positions"] if first <= position <= last]
    found += [it for it in entries if it["group"] == group]

# "Across directories, the highest `tenure` counts."
highest = max([it["tenure"] for it in found] + tenures, default=0)
keys = [it["key"] for it in found if it["tenure"] == highest]
verdict("m/1" not in keys, f"the erased group has the keys {keys}")
