"""`timeout` bounds every request of a Python `Client`, also beside finalizers that take a lock.

A session takes an RLock in `__del__`, and is in a cycle, so the collector runs that, on whichever
thread allocates. With `exit` there is no cycle, and the one session lasts until the program ends.
With `control` there is no cycle, and each is dropped by the main thread.
"""

import subprocess
import sys

from rig import TMP, serve, verdict

PROGRAM = """
import faulthandler, sys, threading
lock = threading.RLock()
from shardroot import Client, Commit, Scan

class Session:
    def __init__(self, client, key):
        client.commit(Commit().put(1, key, "here"))
        if not sys.argv[2:]:
            self.itself = self

    def __del__(self):
        with lock:
            pass

faulthandler.dump_traceback_later(12)
client = Client(sys.argv[1], timeout=2)
for n in range(200):
    client.commit(Commit().put(2, str(n), "message"))
if "exit" in sys.argv:
    session = Session(client, "only")
else:
    for n in range(200):
        Session(client, str(n))
        with lock:
            pages = [client.scan(Scan(2)) for _ in range(5)]
        del pages
    __import__("gc").collect()
print("done", flush=True)
"""

_, addr = serve(TMP / "store", "--shards", 8)
try:
    code = subprocess.run([sys.executable, "-c", PROGRAM, addr, *sys.argv[1:]], timeout=15)
except subprocess.TimeoutExpired:
    verdict(False, "with a timeout of 2 s, the program still hung after 15 s")
verdict(code.returncode == 0, f"the program ended with {code.returncode}")
