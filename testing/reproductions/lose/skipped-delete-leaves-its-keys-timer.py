"""Any delete of a key ends its timer. Here one commit sets a timer on an absent key, deletes that key,
and puts a lasting value, with `skip_unchanged`. With `control` it has no `skip_unchanged`.
"""

import sys
import time

from pools import Pool

from rig import lines, run, verdict

group = (*Pool(partitions=1).form().at, "--group", "u/eve")
delete = {"op": "delete", "key": "status"}
ops = [delete | {"after": "2s"}, delete, {"op": "put", "key": "status", "value": "on leave"}]
run("apply", *group, stdin=lines([{"ops": ops, "skip_unchanged": "control" not in sys.argv}]))
time.sleep(4)
now = run("get", *group, "status")[0]["value"]
verdict(now == "on leave", f"the lasting status is now {now}")
