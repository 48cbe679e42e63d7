"""An observer that outlives a swap of its directory for an older copy should say stale, however
long it was paused.

The copy goes on with other commits, so the root that the observer last showed is in no history of
the new one.
"""

import shutil
import signal
import time

from rig import TMP, need, parse, run, serve, spawn, stop, system, verdict, within

store = TMP / "store"
node, addr = serve(store, "--shards", 8)
run("put", "--addr", addr, "--shard", 1, "a", "v")
stop(node)
system("cp", "-a", store, TMP / "older")
node, addr = serve(store)
lost = run("put", "--addr", addr, "--shard", 1, "lost", "v")[0]
observer = spawn("observe", "--dir", store, "--follow", stdout=(TMP / "lines").open("wb"))


def seen():
    return parse((TMP / "lines").read_text().rpartition("\n")[0])


need(
    within(10, lambda: any(line["root"] == lost["root"] for line in seen())),
    "the observer did not show the root",
)
observer.send_signal(signal.SIGSTOP)
stop(node)
shutil.rmtree(store)
(TMP / "older").rename(store)
node, addr = serve(store)
for n in range(5):
    run("put", "--addr", addr, "--shard", 1, f"other{n}", "v")
run("compact", "--addr", addr, "--purge")  # ends history now, as an hour would
run("put", "--addr", addr, "--shard", 1, "last", "v")
observer.send_signal(signal.SIGCONT)
time.sleep(3)
last = seen()[-1]
verdict(
    last["stale"] or observer.poll(),
    f"it showed seq {lost['seq']} of the old history, and now {last}",
)
