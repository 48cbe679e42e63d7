"""`watch --since T` should give the commits after T if history has them all, and `--dir` does. Here
T is just after a burst of commits, a purge then ends history, and one more commit follows. With
`control` the last commit has 3 s of quiet on each side.
"""

import sys
import time
from datetime import UTC, datetime

from rig import TMP, call, lines, need, parse, put, run, serve, verdict

_, addr = serve(TMP / "store", "--shards", 8)
run(
    "apply",
    "--addr",
    addr,
    "--stop-on-error",
    stdin=lines({"ops": [put(0, "k", str(n))]} for n in range(20)),
)
time.sleep(3 * (sys.argv[1:] == ["control"]))
run("put", "--addr", addr, "--shard", 0, "k", "last")
time.sleep(3 * (sys.argv[1:] == ["control"]))
since = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
run("compact", "--addr", addr, "--purge")
run("put", "--addr", addr, "--shard", 0, "k", "new")
local = run("watch", "--dir", TMP / "store", "--since", since, "--no-follow")
need(len(local) == 1, "the directory's feed did not have the commit")
done = call("watch", "--addr", addr, "--since", since, "--no-follow")
verdict(
    done.returncode == 0 and len(parse(done.stdout)) == 1,
    f"--dir gave seq {local[0]['seq']}; --addr exited {done.returncode}: {done.stderr}",
)
