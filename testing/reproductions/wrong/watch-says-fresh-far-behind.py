"""`watch --dir` should not print `"stale":false` on a commit that is many seconds behind the node.

The watch starts at the node's root, and its consumer takes lines more slowly than the node takes
commits. No fault is needed. With `control` the consumer keeps up.
"""

import bisect
import json
import subprocess
import sys
import threading
import time

from rig import TMP, kill, lines, need, next_line, put, run, serve, spawn, verdict

control = sys.argv[1:] == ["control"]
store = TMP / "store"
node, addr = serve(store, "--shards", 8)
first = run("put", "--addr", addr, "--shard", 1, "first", "v")[0]["seq"]
watch = spawn(
    "watch", "--dir", store, "--from", first, stdout=subprocess.PIPE, stderr=subprocess.PIPE
)
writer = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
times: list[float] = []  # when each receipt came, in the order of seq
# A line is larger than a pipe's buffer, so the watch cannot have printed it long before it is read.
VALUE, COMMITS = "x" * 100_000, 600


def write() -> None:
    for n in range(COMMITS):
        writer.stdin.write(lines([{"ops": [put(n % 8, f"k{n % 50}", VALUE)]}]).encode())
        writer.stdin.flush()
        if "root" not in json.loads(writer.stdout.readline()):
            return
        times.append(time.monotonic())
        time.sleep(0.02)


thread = threading.Thread(target=write, daemon=True)
thread.start()
worst, worst_line, late, count = 0.0, "", 0, 0
deadline = time.monotonic() + 30
while count < COMMITS and time.monotonic() < deadline:
    line = next_line(watch)
    need(line, "the watch ended")
    now, count = time.monotonic(), count + 1
    # The line lags by the age of the first receipt that it does not cover.
    uncovered = times[line["seq"] - first :][:1]
    lag = now - uncovered[0] if uncovered else 0.0
    if line["stale"] is False and lag > 3:
        late += 1
        if lag > worst:
            worst, worst_line = (
                lag,
                f"seq {line['seq']} with the node at {first + bisect.bisect(times, now)}",
            )
    if not control:
        time.sleep(0.1)
need(count > 50, "too few commits were made")
kill(watch)
warned = b"stale" in watch.stderr.read()
verdict(
    not late,
    f"{late} of {count} lines said stale:false over 3 s behind the node; the worst was {worst_line or 'none'}, "
    f"{worst:.1f} s behind; a warning on standard error: {warned}",
)
