"""A commit of 100,000 operations is within the limits, so it must be saved with an `Idempotency-Key`
too. With `control` it has no key.
"""

import http.client
import json
import subprocess
import sys

from pools import Pool

from rig import endpoint, next_line, spawn, verdict

pool = Pool(partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
connection = http.client.HTTPConnection(*endpoint(next_line(gateway)["addr"]), timeout=60)
ops = [{"op": "put", "key": f"k{n}", "value": ""} for n in range(100_000)]
headers = {"Content-Type": "application/json"} | (
    {} if "control" in sys.argv else {"Idempotency-Key": "k"}
)
connection.request("POST", "/v1/apply", json.dumps({"group": "acme", "ops": ops}), headers)
reply = connection.getresponse()
verdict(reply.status == 200, f"it got {reply.status} {json.load(reply).get('message', 'saved')}")
