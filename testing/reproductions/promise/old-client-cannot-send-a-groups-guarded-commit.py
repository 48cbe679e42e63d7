"""P346: "Upgrade clients last", so a client of 0.4.0 goes on working against upgraded nodes.

It sends a group a commit with a condition, under its own identity. That must be saved, with `born` or
without. With `control` the nodes stay on 0.4.0, which SHARDROOT_0_4 names.
"""

import os
import sys

from pools import Pool

import rig
from rig import call, lines, need, parse, run, verdict

new, old = rig.BIN, os.environ.get("SHARDROOT_0_4", "")
need(old, "SHARDROOT_0_4 is not set")
rig.BIN = old
pool = Pool(partitions=1).form()


def claim(number: int, **born: str) -> rig.Json:
    at = {"lane": "l", "key": f"seat{number}"}
    request = {"group": "acme", "id": {"client": "api", "n": number, **born}}
    request |= {"if": [at | {"absent": True}], "ops": [at | {"op": "put", "value": "mine"}]}
    return parse(call("apply", *pool.at, stdin=lines([request])).stdout)[0]


need("seq" in claim(1), "0.4.0 does not save it")
born = "1"
pool.kill()
if "control" not in sys.argv:
    rig.BIN = new
pool.start(*pool.children)
born = run("locate", *pool.at, "--group", "acme")[0].get("born", born)
rig.BIN = old
answers = [claim(2), claim(3, born=born)]
verdict(
    any("seq" in it for it in answers), f"{[it.get('message', 'saved')[:70] for it in answers]}"
)
