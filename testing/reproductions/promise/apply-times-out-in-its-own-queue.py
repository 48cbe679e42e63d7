"""`apply` should wait for a healthy node, however long its input takes. Here each line has an `add`
and an identity, and the lines come from ten senders, as in a log of a chat service. The node's
fsync takes 10 ms. All settings of `apply` are the defaults.

With `control` the same lines are given with `--in-flight 64`.
"""

import sys
import time
from collections import Counter

from rig import TMP, call, lines, need, parse, put, run, serve, verdict

LINES = 5000
_, addr = serve(TMP / "store", "--shards", 8, "--fsync-delay", "10ms")
text = lines(
    {
        "id": {"client": f"api-{n % 10}", "n": n},
        "ops": [put(1, f"m/{n:05}", "hi"), {"op": "add", "shard": 2, "key": "unread", "by": 1}],
    }
    for n in range(LINES)
)
began = time.monotonic()
done = call(
    "apply", "--addr", addr, *["--in-flight", 64] * (sys.argv[1:] == ["control"]), stdin=text
)
took, results = time.monotonic() - began, parse(done.stdout)
need(len(results) == LINES, "some lines have no result")
time.sleep(1)
applied = run("get", "--addr", addr, "--shard", 2, "unread")[0]["value"]
failed = Counter(result["error"] for result in results if "error" in result)
why = next((result["message"] for result in results if "error" in result), "")
verdict(
    not failed,
    f"exit {done.returncode} after {took:.0f} s; {applied} of {LINES} lines applied, and failures were {dict(failed)}: {why}",
)
