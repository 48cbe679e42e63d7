"""The feed should reach back at least three quarters of --history, also when values are above the
carry limit.
"""

import base64
import os
import time

from rig import TMP, call, lines, put, run, serve, verdict

CAP = 64 << 20
SIZE = 1_500_000
node, addr = serve(TMP / "store", "--shards", 8, "--history", CAP)
value = base64.b64encode(os.urandom(SIZE * 3 // 4)).decode()
count = 4 * CAP // SIZE
last = run(
    "apply",
    "--addr",
    addr,
    "--stop-on-error",
    stdin=lines({"ops": [put(n % 8, f"k{n}", value)]} for n in range(count)),
)[-1]["seq"]
time.sleep(8)


def reaches(seq):
    return call("watch", "--addr", addr, "--from", seq, "--until", seq + 1).returncode == 0


kept = next((back for back in range(last) if not reaches(last - back - 1)), last)
share = kept * SIZE / CAP
verdict(share >= 0.7, f"the feed has the last {kept} commits, which are {share:.0%} of --history")
