"""On a full disk, deletes must go on, and free it.

The disk fills, and users go on marking chats as read: each is a delete of a key that is gone, with an
`Idempotency-Key`, as the manual asks. Then the operator deletes the large values. With `control` the
users' deletes have no keys.
"""

from isolation import isolate

isolate()

import asyncio
import base64
import http.client
import json
import os
import subprocess
import sys
import time
from collections import Counter

from pools import Pool

from rig import endpoint, free_mib, mount, need, next_line, spawn, verdict, within

pool = Pool(partitions=1)
pool.kill(0)
disk = mount("small", "-t", "tmpfs", "-o", "size=48m", "tmpfs")
pool.dirs[0] = disk / "node"
pool.start(0)
pool.form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
where, statuses = endpoint(next_line(gateway)["addr"]), Counter()


def post(*ops):
    connection = http.client.HTTPConnection(*where, timeout=60)
    body = json.dumps({"group": "acme", "ops": ops})
    connection.request("POST", "/v1/apply", body, {"Content-Type": "application/json"})
    return json.load(connection.getresponse()).get("message")


def put(number):
    value = base64.b64encode(os.urandom(300_000)).decode()
    return post({"op": "put", "lane": f"c/{number % 8}", "key": f"m/{number}", "value": value})


async def mark_read(until):
    reader, writer = await asyncio.open_connection(*where)
    body = json.dumps({"group": "acme", "ops": [{"op": "delete", "lane": "u", "key": "unread"}]})
    head = f"POST /v1/apply HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n"
    saved = time.monotonic()
    while time.monotonic() < min(until, saved + 10) and statuses[b"200"] < 150_000:
        key = "" if "control" in sys.argv else f"Idempotency-Key: {os.urandom(16).hex()}\r\n"
        writer.write(f"{head}{key}\r\n{body}".encode())
        statuses[status := (await reader.readuntil(b"}\n"))[9:12]] += 1
        if status == b"200":
            saved = time.monotonic()
        else:
            await asyncio.sleep(0.2)


async def users():
    await asyncio.gather(*(mark_read(time.monotonic() + 120) for _ in range(512)))


need("disk_full" in next(filter(None, map(put, range(1000))), ""), "the disk did not fill")
asyncio.run(users())
errors = []


def frees():
    errors[:] = filter(
        None, (post({"op": "delete_range", "lane": f"c/{n}", "prefix": "m/"}) for n in range(8))
    )
    return not errors and not put(0)


is_freed = within(40, frees, 1)
verdict(
    is_freed,
    f"after {dict(statuses)}, {free_mib(disk)} MiB are free, and {len(errors)} of 8 deletes fail: {errors[:1]}",
)
