"""Under gevent's monkey patch, an open feed should not stop the process's other greenlets.

One greenlet watches while another sleeps for a second. With `control` none watches.
"""

import subprocess
import sys

from rig import TMP, cleanup, kill, need, serve, verdict, within

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import os, sys, gevent
from shardroot import Client
client = Client(sys.argv[1], timeout=5)
feed = client.watch(client.info().cursor)
print("watching", flush=True)
gevent.spawn(list, [] if "control" in sys.argv else feed)
gevent.sleep(1)
os._exit(0)
"""
_, addr = serve(TMP / "store", "--shards", 8)
argv = [sys.executable, "-c", PROGRAM, addr, *sys.argv[1:]]
program = subprocess.Popen(argv, stdout=subprocess.PIPE)
cleanup.callback(kill, program)
need(program.stdout.readline(), "the program did not start: is gevent installed?")
has_ended = within(20, lambda: program.poll() is not None)
need(not program.returncode, f"the program exited {program.returncode}")
verdict(has_ended, f"a sleep of 1 s beside a feed has ended within 20 s: {has_ended}")
