"""While checkpoints fail, what a restart would replay should stay within four times
`checkpoint_bytes`.
"""

import http.client
import re
import time
from contextlib import suppress

from rig import TMP, free_addrs, need, serve, spawn, verdict

BOUND = 32  # MiB: `checkpoint_bytes` for this budget
store, metrics = TMP / "store", free_addrs(1)[0]
node, addr = serve(store, "--memory", "64MiB", "--shards", 256, "--metrics", metrics)


def replay_mib():
    """Absent while the store is closed."""
    connection = http.client.HTTPConnection(metrics, timeout=10)
    connection.request("GET", "/metrics")
    found = re.search(
        r"^shardroot_replay_bytes\S* (\S+)", connection.getresponse().read().decode(), re.M
    )
    return int(float(found[1])) >> 20 if found else None


need(replay_mib() is not None, "there is no metric replay_bytes")
(store / "manifests/draft").mkdir()  # every checkpoint now fails
spawn("bench", "--addr", addr, "--rate", 25000, "--duration", "30s", "--reads", 0)
most = 0
for _ in range(30):
    time.sleep(1)
    with suppress(ConnectionError):  # to stop is one way of keeping the bound
        most = max(most, replay_mib() or 0)
need(most or node.poll() is not None, "the load saved next to nothing")
verdict(
    most <= 4 * BOUND,
    f"replay_bytes reaches {most} MiB in 30 s, {most / BOUND:.1f} times the bound of {BOUND}",
)
