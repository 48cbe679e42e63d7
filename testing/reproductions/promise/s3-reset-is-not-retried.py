"""After the first, requests to S3 should be "retried for at least a minute" (backup.md), also
the one that writes the record.

The server stores the record and then resets that one connection, as a restart or a load balancer
does. With `control` it does that to a pack instead.
"""

import os
import socket
import struct
import sys
import time

import bucket

from rig import TMP, call, lines, need, put, run, verdict

to_reset = ["packs/" if "control" in sys.argv else "backups/"]


def store_and_reset(it: bucket.Request) -> bool:
    if it.command != "PUT" or not (to_reset and to_reset[0] in it.key):
        return False
    to_reset.clear()
    bucket.objects[it.key] = it.body
    it.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    os.close(it.connection.detach())
    it.close_connection = True
    return True


bucket.faults.append(store_and_reset)

run("apply", "--dir", TMP / "store", "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))
began = time.monotonic()
backup = call("backup", "--dir", TMP / "store", "--to", "s3://bucket/p0")
need(not to_reset, f"no connection was reset: {backup.stderr}")
states = [it["state"] for it in run("backup", "list", "--from", "s3://bucket/p0")]
verdict(
    backup.returncode == 0,
    f"backup exits {backup.returncode} after {time.monotonic() - began:.1f} s, and list says {states}: {backup.stderr[-130:]}",
)
