"""A Python commit that has ended as `Unknown` never applies after a later one of its client.

Its first try dies with the node. Its second, under the new fence, is denied: the client has been
given a reader's certificate by mistake. That is put right, a later commit is saved, and the caller
finds out about the first. With `control` the certificate stays, and the node is away for too long.
"""

import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import shardroot
from rig import TMP, free_addrs, kill, need, run, serve, verdict

certs = TMP / "certs"
run("certs", "--dir", certs)
[addr] = free_addrs(1)
tls = (
    "--tls-ca",
    certs / "ca.pem",
    "--tls-cert",
    certs / "peer.pem",
    "--tls-key",
    certs / "peer.key",
)


def install(role: str) -> None:
    for kind in "pem", "key":
        shutil.copy(certs / f"{role}.{kind}", TMP / f"my.{kind}")
    time.sleep(2)


node, _ = serve(TMP / "store", "--shards", 8, *tls, listen=addr)
install("write")
mine = shardroot.Tls(certs / "ca.pem", TMP / "my.pem", TMP / "my.key")
client = shardroot.Client(addr, timeout=10, tls=mine)
client.commit(shardroot.Commit().put(1, "k", "zeroth"))
first = shardroot.Commit().put(1, "k", "first")
node.send_signal(signal.SIGSTOP)
time.sleep(0.5)
sent = ThreadPoolExecutor().submit(client.commit, first)
time.sleep(0.3)
sent.exception() if "control" in sys.argv else install("read")
kill(node)
serve(TMP / "store", *tls, listen=addr)
unknown = sent.exception()
need(isinstance(unknown, shardroot.Unknown), f"the first commit ended as {unknown!r}")
print(repr(unknown))
install("write")
later = client.commit(shardroot.Commit().put(1, "k", "later"))
try:
    found = f"seq {client.commit(first, unknown.identity).seq}"
except shardroot.Refused as refusal:
    found = refusal.cause
value = client.get(1, "k").value
verdict(
    value == b"later",
    f"the later commit has seq {later.seq}, finding out gave {found}, and the key holds {value}",
)
