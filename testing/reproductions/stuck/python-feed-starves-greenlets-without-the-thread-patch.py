"""Under `patch_all(thread=False)`, other greenlets should run while one follows a feed. With
`control` threads are patched too.
"""

import subprocess
import sys

from rig import TMP, need, serve, verdict

PROGRAM = """
import sys
import gevent.monkey
gevent.monkey.patch_all(thread=sys.argv[2] == "True")
import shardroot

def follow():
    for count, _ in enumerate(shardroot.Client(sys.argv[1]).watch(0)):
        if count == 12:
            return

feed, turns = gevent.spawn(follow), 0
while not feed.dead:
    gevent.sleep(0.01)
    turns += 1
feed.get()
print(turns)
"""

_, addr = serve(TMP / "s", "--shards", 4)
argv = [sys.executable, "-c", PROGRAM, addr, str("control" in sys.argv)]
done = subprocess.run(argv, capture_output=True, text=True)
need(done.returncode == 0, done.stderr[-200:])
verdict(int(done.stdout) > 2, f"another greenlet had {done.stdout} turns in 12 batches of a feed")
