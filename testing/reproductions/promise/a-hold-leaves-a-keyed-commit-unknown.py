"""A `delete_range` with an idempotency key, that ends more than a held group can preserve, must
come to an end: it is a conflict, and a repeat applies nothing once the hold is gone. With `control` it
has no key, and no repeat.
"""

import http.client
import json
import subprocess
import sys

from pools import Pool

from rig import endpoint, lines, need, next_line, run, spawn, verdict

pool = Pool(partitions=1).form()
acme, has_key = (*pool.at, "--group", "acme"), "control" not in sys.argv
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
where = endpoint(next_line(gateway)["addr"])


def send() -> str:
    request = {"group": "acme", "ops": [{"op": "delete_range", "prefix": "m/"}]}
    headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": "k"} if has_key else {})
    connection = http.client.HTTPConnection(*where, timeout=60)
    connection.request("POST", "/v1/apply", json.dumps(request), headers)
    reply = connection.getresponse()
    return f"{reply.status} {json.load(reply).get('error', 'saved')}"


large = ({"ops": [{"op": "put", "key": f"m/2{n}", "value": "x" * (7 << 20)}]} for n in range(5))
run("apply", *acme, stdin=lines(large))
run("put", *acme, "m/1", "v")
need(run("legal-hold", "set", *acme, "--name", "case", "--no-wait"), "no hold")
answers = [send(), send()]
run("legal-hold", "remove", *acme, "--name", "case")
answers += [send()] if has_key else []
is_kept = run("get", *acme, "m/1")[0]["value"] == "v" if len(set(answers)) == 1 else False
verdict(is_kept and answers[0] == "409 conflict", f"its tries are answered {answers}")
