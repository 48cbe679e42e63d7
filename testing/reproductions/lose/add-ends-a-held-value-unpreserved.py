"""While a group has a legal hold, "none of its values is lost" (holds.md).

A held user's message is a number. The user changes it with `add`, and then deletes it. With `control`
the change is a put.
"""

import sys

from pools import Pool

from rig import call, lines, need, run, verdict

group = (*Pool(partitions=1).form().at, "--group", "u/eve")
run("put", *group, "m/1", "4470012345")
run("legal-hold", "set", *group, "--name", "case-114")
op = {"op": "put", "value": "0"} if "control" in sys.argv else {"op": "add", "by": -4470012345}
done = call("apply", *group, stdin=lines([{"ops": [op | {"key": "m/1"}]}]))
need(not done.returncode or "hold" in done.stdout, done.stderr)
run("delete", *group, "m/1")
kept = [
    it["value"] for it in run("dump", *group) + run("dump", *group, "--preserved") if "key" in it
]
verdict("4470012345" in kept, f"the export of the held group has {kept}")
