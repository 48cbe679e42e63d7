"""The status should go on naming a damaged segment of history after a restart, for as long as feeds
fail on it. `control` has no restart.
"""

import os
import sys
import time

from rig import TMP, call, lines, need, put, run, serve, stop, verdict, within

store = TMP / "store"
node, addr = serve(store, "--shards", 4)
run(
    "apply",
    "--addr",
    addr,
    "--in-flight",
    1,
    stdin=lines({"ops": [put(n % 4, f"k{n}", os.urandom(900).hex())]} for n in range(900)),
)
stop(node)
segment = min((store / "commits").glob("*.commits"))
with segment.open("r+b") as file:
    file.seek(8300)
    file.write(b"x" * 100)
node, addr = serve(store, "--scrub-period", "1s")


def feed_fails():
    return (
        call("watch", "--addr", addr, "--from", 0, "--no-follow", "--timeout", "2s").returncode != 0
    )


def is_named():
    return segment.name in call("status", "--addr", addr).stdout


need(feed_fails() and within(5, is_named), "the damage was not found")
if "control" not in sys.argv:
    stop(node)
    node, addr = serve(store, "--scrub-period", "1s")
time.sleep(2)
named = within(10, is_named, 0.5)
need(segment.exists() and feed_fails(), "the damage has gone")
verdict(
    named,
    f"feeds still fail on {segment.name}, and the status {'names' if named else 'did not name'} it",
)
