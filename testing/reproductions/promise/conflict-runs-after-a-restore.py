"""Bug 1115: "a commit that was called a conflict or refused never runs".

A bare identity's `add` fails, and its retry is told so for good. Only then is a backup made, and
restored. The caller's replay must not be saved. With `control` a commit is saved before the retry.
"""

import sys
import time

from rig import TMP, call, lines, need, parse, put, run, serve, stop, verdict


def ask(request):
    return parse(call("apply", "--addr", addr, stdin=lines([request])).stdout)[0]


node, addr = serve(TMP / "store")
ask({"ops": [put(0, "n", "x")]})
ops = [{"op": "add", "shard": 0, "key": "n", "by": 1}, put(0, "k", "earlier")]
request = {"id": {"client": "api-7", "n": 1}, "ops": ops}
ask(request)
if "control" in sys.argv:
    ask({"ops": [put(0, "other", "v")]})
need(ask(request)["error"] == "conflict", "there is no conflict")
time.sleep(1.5)
run("backup", "--dir", TMP / "store", "--to", TMP / "backups")
stop(node)
run("restore", "--from", TMP / "backups", "--dir", TMP / "restored")
node, addr = serve(TMP / "restored")
ask({"ops": [put(0, "n", "0"), put(0, "k", "later")]})
again = ask(request)
verdict("error" in again, f"the replay of a commit that was called a conflict gave {again}")
