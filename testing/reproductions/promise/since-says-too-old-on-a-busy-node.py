"""`watch --since T` should not say too_old while history has every commit after T.

A busy node's `--history` holds under two minutes, so its oldest segment expires every so often.
Each watch that fails is run again with the same T: if that works, history had the commits.
`control` gives a history that never expires here.
"""

import base64
import datetime
import os
import random
import sys
import threading
import time

from rig import TMP, call, lines, need, put, serve, spawn, verdict_now, within

store = TMP / "store"
node, addr = serve(store, "--shards", 8, "--history", "8GiB" if "control" in sys.argv else "128MiB")
spawn("bench", "--addr", addr, "--rate", 4000, "--duration", "70s")


def overwrite():
    text = lines(
        {"ops": [put(n % 7, f"b{n}", base64.b64encode(os.urandom(3000)).decode())]}
        for n in range(1500)
    )
    while True:
        call("apply", "--addr", addr, stdin=text)
        time.sleep(0.05)


threading.Thread(target=overwrite, daemon=True).start()
need(
    within(
        25,
        lambda: (
            "control" in sys.argv
            or call("watch", "--dir", store, "--from", 0, "--until", 1).returncode
        ),
        0.5,
    ),
    "history did not expire",
)
time.sleep(3 * ("control" in sys.argv))
false, tries, end_at = [], [], time.monotonic() + (12 if "control" in sys.argv else 30)


def watch():
    while time.monotonic() < end_at and not false:
        moment = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        args = ("watch", "--dir", store, "--since", moment, "--no-follow", "--shard", 7)
        tries.append(done := call(*args))
        if done.returncode and call(*args).returncode == 0:
            false.append(done.stderr)
        time.sleep(random.random() / 50)


threads = [threading.Thread(target=watch) for _ in range(8)]
[it.start() for it in threads], [it.join() for it in threads]
verdict_now(
    not false,
    f"{len(false)} of {len(tries)} watches since now failed, and worked when run again with the same time: {false[:1]}",
)
