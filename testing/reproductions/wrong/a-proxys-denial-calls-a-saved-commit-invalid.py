"""A proxy passes a commit on, and ends its stream with PERMISSION_DENIED in place of the answer, as
one does whose policy or token ends during a call. The commit is saved, so it must not be called
invalid or refused. With `control` the status is UNAUTHENTICATED.
"""

import sys
import threading
from itertools import chain, islice

from rig import TMP, call, lines, need, parse, run, serve, verdict

from harness.proxy import Proxy, tell_nobody

DATA, HEADERS, SETTINGS, END_STREAM_AND_HEADERS = 0, 1, 4, 5
DIRECT = b"\xf5\x52\0\0\0\1"
status = b"16" if "control" in sys.argv else b"7"
_, addr = serve(TMP / "s", "--shards", 4)
marked, ended = set(), threading.Event()


def frames(source):
    while len(head := bytes(islice(source, 9))) == 9:
        yield head, bytes(islice(source, int.from_bytes(head[:3])))


def upward(link, chunks):
    source = chain.from_iterable(chunks)
    yield bytes(islice(source, 24))
    for head, body in frames(source):
        # A proxy has settings of its own, so it asks for no direct calls.
        if head[3] == SETTINGS and body.endswith(DIRECT):
            body = body.removesuffix(DIRECT)
            head = len(body).to_bytes(3) + head[3:]
        if head[3] == DATA and b"counter" in body and not ended.is_set():
            marked.add((link, head[5:]))
        yield head + body


def downward(link, chunks):
    for head, body in frames(chain.from_iterable(chunks)):
        if head[3] == DATA and (link, head[5:]) in marked and not ended.is_set():
            ended.set()
            body = b"\0\x0bgrpc-status" + bytes([len(status)]) + status
            head = len(body).to_bytes(3) + bytes([HEADERS, END_STREAM_AND_HEADERS]) + head[5:]
        yield head + body


add = {"ops": [{"op": "add", "shard": 1, "key": "counter", "by": 1}]}
through = Proxy(addr, upward, downward, ending=tell_nobody).addr
[told] = parse(call("apply", "--addr", through, stdin=lines([add])).stdout)
need(ended.is_set(), "the proxy ended no stream")
need(run("get", "--addr", addr, "--shard", 1, "counter")[0]["value"] == "1", "it was not saved")
verdict(told.get("error") in (None, "unknown"), f"the saved commit's caller was told {told}")
