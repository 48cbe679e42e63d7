"""Small programs that worked with the Python client of 25a65f45. An argument names one."""

import subprocess
import sys

from rig import TMP, serve, verdict

PATCH = "from gevent import get_hub, monkey; monkey.patch_all()"
MAKE = (
    "import os, sys, time, shardroot as sr; from signal import *;"
    "client = sr.Client(sys.argv[1], timeout=2)"
)
ASK = "client.info()"
POOL = "get_hub().threadpool.apply(client.info)"
BLOCK = "pthread_sigmask(SIG_BLOCK, {SIGTERM})"
WAIT = "os.kill(os.getpid(), SIGTERM); time.sleep(0.2); sigwait({SIGTERM})"
PROGRAMS = {
    "pool": [PATCH, MAKE, POOL, ASK],
    "late-patch": [MAKE, ASK, PATCH, *[ASK] * 200],
    "eventlet": ["import eventlet; eventlet.monkey_patch()", MAKE, ASK],
    "sigwait": [MAKE, BLOCK, ASK, WAIT],
    "control": ["from signal import *", BLOCK, PATCH, MAKE, ASK, POOL, ASK, WAIT],
}

[name] = sys.argv[1:] or ["pool"]
_, addr = serve(TMP / "store", "--shards", 8)
argv = [sys.executable, "-c", "\n".join(PROGRAMS[name]), addr]
try:
    done = subprocess.run(argv, timeout=15, capture_output=True, text=True)
except subprocess.TimeoutExpired:
    verdict(False, "with a timeout of 2 s, the program still hung after 15 s")
errors = [line for line in done.stderr.splitlines() if "Error" in line or "Exit" in line]
verdict(done.returncode == 0, f"the program ended with {done.returncode} {errors[-1:]}")
