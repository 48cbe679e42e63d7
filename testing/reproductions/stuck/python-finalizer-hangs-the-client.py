"""`timeout` bounds every request of a Python `Client`, also one that a finalizer makes.

A session deletes its key in `__del__`, and is in a cycle, so the collector runs that, on whichever
thread allocates. With `exit` there is no cycle, and the one session lasts until the program ends.
With `control` there is no cycle, and each is dropped by the main thread.
"""

import subprocess
import sys

from rig import TMP, serve, verdict

PROGRAM = """
import faulthandler, os, sys
from shardroot import Client, Commit, Scan

class Session:
    def __init__(self, client, key):
        self.client, self.leave = client, Commit().delete(1, key)
        client.commit(Commit().put(1, key, "here"))
        if not sys.argv[2:]:
            self.itself = self

    def __del__(self):
        self.client.commit(self.leave)

def watched(count):
    for n in range(count):
        faulthandler.dump_traceback_later(12, exit=True)
        yield n

sys.unraisablehook = lambda _, end=os._exit: end(1)
client = Client(sys.argv[1], timeout=2)
for n in watched(200):
    client.commit(Commit().put(2, str(n), "message"))
if "exit" in sys.argv:
    session = Session(client, "only")
else:
    for n in watched(200):
        Session(client, str(n))
        pages = [client.scan(Scan(2)) for _ in range(5)]
        del pages
    __import__("gc").collect()
print("done", flush=True)
"""

_, addr = serve(TMP / "store", "--shards", 8)
try:
    code = subprocess.run([sys.executable, "-c", PROGRAM, addr, *sys.argv[1:]], timeout=600)
except subprocess.TimeoutExpired:
    verdict(False, "with a timeout of 2 s, the program never ended")
verdict(code.returncode == 0, f"the program ended with {code.returncode}")
