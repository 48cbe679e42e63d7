"""A node with fewer connections than its limit (half of `ulimit -Hn`) should go on saving commits
and answering reads.

The limit is 4,096 descriptors, and the store has its default 4,096 shards. 1,900 idle clients
connect, which is under the 2,048 that the manual allows. It is fine for the node to turn some of
them away. One client that came first then writes and reads every shard.
"""

import resource
import socket
import subprocess
import time

from rig import TMP, cleanup, lines, need, next_line, parse, put, run, serve, spawn, verdict

LIMIT, IDLE, SHARDS = 4096, 1900, 4096
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
node, addr = serve(TMP / "store", wrap=["prlimit", f"--nofile={LIMIT}"])
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(shard, "old", "x")]} for shard in range(SHARDS)),
)
run("compact", "--addr", addr)

client = spawn(
    "apply", "--addr", addr, "--timeout", "10s", stdin=subprocess.PIPE, stdout=subprocess.PIPE
)
client.stdin.write(lines([{"ops": []}, {"get": {"shard": 0, "key": "none"}}]).encode())
client.stdin.flush()
need("root" in next_line(client) and "value" in next_line(client), "the client was not served")

host, port = addr.rsplit(":", 1)
for _ in range(IDLE):
    idle = cleanup.enter_context(socket.create_connection((host, int(port))))
    idle.sendall(
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
    )  # the preface, and empty settings
time.sleep(1)

gets = [{"get": {"shard": shard, "key": "old"}} for shard in range(SHARDS)]
puts = [{"ops": [put(shard, "new", "y")]} for shard in range(SHARDS)]
answers = parse(client.communicate(lines(gets + puts).encode(), timeout=100)[0].decode())
need(len(answers) == 2 * SHARDS, "some requests had no answer")
errors = [answer for answer in answers if "error" in answer]
print(*errors[:1])
verdict(
    not errors,
    f"with {IDLE} idle connections of {LIMIT // 2} allowed, {len(errors)} of {len(answers)} requests failed",
)
