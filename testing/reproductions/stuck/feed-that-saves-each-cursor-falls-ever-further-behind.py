"""feeds.md: use a feed "to push messages to devices", and "save the cursor together with your own state".

A group gets 100 small commits a second. Its consumer takes 50 ms to save each batch, whatever the batch has.
So batches of five would keep up. After 40 s it must be under 5 s behind. With `control` it follows anew from
its cursor after each batch, and does the same work.
"""

import sys
import threading
import time

from pools import Pool

from rig import need, verdict_now
from shardroot import Client, Commit

RATE, SAVE_S, SECONDS = 100, 0.05, 40
pool = Pool(partitions=2, replicas=3).form()
acme, written = Client(pool.at[1]).group("acme"), []


def write() -> None:
    own, due = Client(pool.at[1]).group("acme"), time.monotonic()
    while True:
        written.append(own.commit(Commit().append("c/9", "m/", repr(time.monotonic()))))
        due += 1 / RATE
        time.sleep(max(0, due - time.monotonic()))


feed = acme.follow(None)
next(feed)
threading.Thread(target=write, daemon=True).start()
began, batches, heard, lag = time.monotonic(), 0, 0, 0.0
while time.monotonic() < began + SECONDS:
    batch = next(feed)
    for event in batch.events:
        heard, lag = heard + 1, time.monotonic() - float(event.ops[0][1].value)
    time.sleep(SAVE_S)
    batches += 1
    if "control" in sys.argv and batch.events:
        feed = acme.follow(batch.cursor)
need(len(written) > RATE * SECONDS / 2, f"only {len(written)} commits were saved")
verdict_now(
    lag < 5,
    f"after {SECONDS} s the feed is {lag:.1f} s behind: it gave {heard} of {len(written)} commits, in {batches} batches",
)
