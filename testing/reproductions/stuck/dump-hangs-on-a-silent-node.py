"""A paused or cut-off node costs only time. A `dump` whose node falls silent half way, as when its
machine loses power, must end. With `control` the node is killed, which closes its connections.
"""

import signal
import subprocess
import sys
import threading

from rig import TMP, fill, need, serve, spawn, verdict_now, within

node, addr = serve(TMP / "store", "--shards", 4)
fill(addr, list(range(2000)), 4)
dump = spawn("dump", "--addr", addr, "--timeout", "3s", stdout=subprocess.PIPE)
need(len(dump.stdout.read(100_000)) == 100_000, "the dump did not begin")
node.send_signal(signal.SIGKILL if "control" in sys.argv else signal.SIGSTOP)
threading.Thread(target=dump.stdout.read, daemon=True).start()
ended = within(30, lambda: dump.poll() is not None)
verdict_now(ended, f"30 s later, with a timeout of 3 s, its exit status is {dump.poll()}")
