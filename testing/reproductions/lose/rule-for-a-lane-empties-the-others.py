"""`apply` sets a rule in one lane of a group. That must be invalid, or leave the other lanes alone.
With `control` the operation is an `expire`, which takes the same lane and pattern.
"""

import sys
import time

from pools import Pool

from rig import call, lines, run, verdict

group = (*Pool(partitions=1).form().at, "--group", "acme")
for lane in ("typing", "chat"):
    run("put", *group, "--lane", lane, "ann", "hi")
rule = (
    {"op": "expire", "before_seq": 2**40}
    if "control" in sys.argv
    else {"op": "set_retention", "after": "1s"}
)
done = call("apply", *group, stdin=lines([{"ops": [rule | {"lane": "typing", "keys": "*"}]}]))
time.sleep(6)
value = run("get", *group, "--lane", "chat", "ann")[0]["value"]
verdict(value == "hi", f"apply exits {done.returncode}, and the other lane's message is {value}")
