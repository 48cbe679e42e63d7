"""A program may make a Python client, and fork before its first request.

The child becomes a daemon in the usual way, which closes the descriptors that it inherited. It opens
two files, commits, and drops the client. Both files must still be its own. With `control` the client
is made after the fork.
"""

import subprocess
import sys

from rig import TMP, serve, verdict

PROGRAM = """
import os, sys
from shardroot import Client, Commit

def work():
    client = None if "control" in sys.argv else Client(sys.argv[1])
    if child := os.fork():
        os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
    os.closerange(3, 1024)
    files = [open(f"journal{n}", "w") for n in range(2)]
    with client or Client(sys.argv[1]) as client:
        return files, client.commit(Commit().put(1, "k", "v"))

files, receipt = work()
other = open("other", "w")
print("saved", receipt.seq, file=files[0], flush=True)
"""

_, addr = serve(TMP / "store", "--shards", 8)
subprocess.run([sys.executable, "-c", PROGRAM, addr, *sys.argv[1:]], cwd=TMP, timeout=60)
journal, other = (TMP / "journal0").read_text(), (TMP / "other").read_text()
verdict(journal and not other, f"the journal holds {journal!r}, and another file {other!r}")
