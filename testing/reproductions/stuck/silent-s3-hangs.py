"""An S3 server that does not answer the first request should be "given a few seconds"
(backup.md), also if it accepts the connection.
"""

import os
import socket
import time

from rig import TMP, cleanup, spawn, verdict, within

LIMIT = 90
server = cleanup.enter_context(
    socket.create_server(("127.0.0.1", 0))
)  # the kernel accepts for it, as for a paused server
for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{server.getsockname()[1]}",
    AWS_REGION="none",
    AWS_ACCESS_KEY_ID="key",
    AWS_SECRET_ACCESS_KEY="secret",
)
began = time.monotonic()
child = spawn("restore", "--from", "s3://bucket/p0", "--dir", TMP / "restored")
has_ended = within(LIMIT, lambda: child.poll() is not None)
verdict(
    has_ended,
    f"restore {'ended' if has_ended else 'still waits for its first answer'} after {time.monotonic() - began:.0f} s",
)
