"""A Python client must keep a connection that works, though a request takes over a second on it.

A relay gives a healthy node, with TLS, a round trip of 2 s. Nothing fails. Four threads share a
client with the default timeout, and each commits for 70 s. No commit should run out of time. With
`control` the round trip is 0.8 s.
"""

import os
import sys
import time

from rig import TMP, run, serve, verdict_now
from shardroot import Client, Commit, Error, Tls

from harness.proxy import Proxy, background, delay

TRIP = 0.8 if "control" in sys.argv else float(os.environ.get("TRIP", 2))
run("certs", "--dir", TMP, "--hosts", "127.0.0.1")
tls = "--tls-ca", TMP / "ca.pem", "--tls-cert", TMP / "peer.pem", "--tls-key", TMP / "peer.key"
_, addr = serve(TMP / "store", "--shards", 8, *tls)
proxy, saved, failed = Proxy(addr, delay(TRIP / 2), delay(TRIP / 2), no_delay=True), [], []


def commit(after: float) -> None:
    time.sleep(after)
    while (began := time.monotonic()) < until:
        try:
            client.commit(Commit().add(0, "n", 1))
            saved.append(time.monotonic() - began)
        except Error as error:
            failed.append(type(error).__name__)


files = Tls(TMP / "ca.pem", TMP / "write.pem", TMP / "write.key")
client, until = Client(proxy.addr, tls=files), time.monotonic() + 70
for thread in [background(commit, 0.3 * n) for n in range(int(os.environ.get("THREADS", 4)))]:
    thread.join()
verdict_now(
    not failed,
    f"{len(saved)} commits were saved, the slowest in {max(saved, default=0):.0f} s, and "
    f"{len(failed)} failed {sorted(set(failed))}, on {len(proxy.links)} connections",
)
