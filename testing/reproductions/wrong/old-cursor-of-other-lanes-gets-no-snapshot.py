""" "If you change the lanes of [a snapshot] that it has, a reset comes before the keys" (feeds.md; Q41, Q51; bug 1721).

A service keeps a copy of one chat through gateways. During their upgrade it resumes once at a gateway of 0.6.0, with the same
lane. Then its user joins a second chat, and it resumes at a gateway of this release with both lanes. Once that is `caught_up`
the copy must have both. With `control` every gateway is of this release. It needs SHARDROOT_PREVIOUS.
"""

import subprocess
import sys
from urllib.request import ProxyHandler, build_opener

from pools import Pool

import rig
from rig import need, next_line, parse, run, spawn, verdict

pool, copy = Pool(partitions=1).form(), {}
for lane in "c1", "c2":
    run("put", *pool.at, "--group=acme", "--lane", lane, "m/1", f"in {lane}")


def gateway():
    return next_line(spawn("gateway", *pool.at, "--listen=127.0.0.1:0", stdout=subprocess.PIPE))[
        "addr"
    ]


def catch_up(addr, query):
    url = f"http://{addr}/v1/watch?group=acme&snapshot&no_follow&{query}"
    lines = parse(build_opener(ProxyHandler({})).open(url).read().decode())
    for line in lines:
        if "reset" in line:
            copy.clear()
        elif "key" in line:
            copy[line["lane"], line["key"]] = line["value"]
    need("cursor" in lines[-1], f"it ended with {lines[-1]}")
    return lines[-1]


new = gateway()
if "control" not in sys.argv:
    rig.use_previous_release()
other = gateway()
cursor = catch_up(new, "lane=c1")["cursor"]
cursor = catch_up(other, f"lane=c1&from={cursor}")["cursor"]
need(catch_up(new, f"lane=c1&lane=c2&from={cursor}").get("caught_up"), "it did not catch up")
verdict(len(copy) == 2, f"the store has 2 keys, and the caught-up copy has {sorted(copy.values())}")
