"""On SIGTERM a gateway "answers the requests that it has taken".

A commit waits 24 s for its paused partition, within the default timeout. The gateway is told to stop
after 1 s. With `control` it is not.
"""

import http.client
import json
import signal
import subprocess
import sys
import time

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict

pool = Pool(partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
connection = http.client.HTTPConnection(*endpoint(next_line(gateway)["addr"]), timeout=60)


def send():
    body = json.dumps({"group": "acme", "ops": [{"op": "add", "key": "n", "by": 1}]})
    connection.request("POST", "/v1/apply", body, {"Content-Type": "application/json"})


send()
need("root" in json.load(connection.getresponse()), "the first commit failed")
[node] = (pool.children[it] for it in pool.nodes(0))
node.send_signal(signal.SIGSTOP)
time.sleep(0.5)
send()
time.sleep(1)
if "control" not in sys.argv:
    gateway.terminate()
time.sleep(23)
node.send_signal(signal.SIGCONT)
try:
    answer = json.load(connection.getresponse())
except (OSError, http.client.HTTPException) as error:
    verdict(False, f"the caller got {type(error).__name__}")
verdict("root" in answer, f"the caller got {answer}")
