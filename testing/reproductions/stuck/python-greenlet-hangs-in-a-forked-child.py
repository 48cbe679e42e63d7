"""A greenlet follows a feed when its process forks, as in a server that loads its application before
its workers. In the child it should go on, or fail within its timeout. With `control` it starts there.
"""

import subprocess
import sys

from rig import TMP, need, serve, verdict

PROGRAM = """
import gevent.monkey
gevent.monkey.patch_all()
import os, sys
import shardroot

client, heard = shardroot.Client(sys.argv[1], timeout=2), set()

def follow():
    for _ in client.watch(0):
        heard.add(os.getpid())

feed = gevent.spawn(follow)
while not heard:
    gevent.sleep(0.01)
gevent.get_hub().loop.install_sigchld()  # Or it may miss the end of its first child.
if child := os.fork():
    os.waitpid(child, 0)
else:
    if sys.argv[2] == "True":
        feed = gevent.spawn(follow)
    for _ in range(100):
        if not (is_stuck := os.getpid() not in heard and not feed.dead):
            break
        gevent.sleep(0.1)
    print(is_stuck, flush=True)
os._exit(0)
"""

_, addr = serve(TMP / "s", "--shards", 4)
argv = [sys.executable, "-c", PROGRAM, addr, str("control" in sys.argv)]
done = subprocess.run(argv, capture_output=True, text=True)
need(done.stdout, done.stderr[-200:])
verdict(done.stdout == "False\n", f"the child's feed was silent for 10 s: {done.stdout}")
