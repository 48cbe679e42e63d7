"""While the name server is down, a Python client must keep the connection that works.

The node is known by a name. The name server stops answering, and the node is paused for 3 s. With
`control` the name server goes on. It needs root and iproute2, and runs in network and mount
namespaces of its own.
"""

import sys

from isolation import isolate

isolate(network=True)
import signal
import socket
import threading
import time

from rig import TMP, serve, system, verdict, within

system("ip", "link", "set", "lo", "up")
(TMP / "resolv.conf").write_text("nameserver 127.0.0.1\n")
system("mount", "--bind", TMP / "resolv.conf", "/etc/resolv.conf")
names, delay, lookups = socket.socket(type=socket.SOCK_DGRAM), 0.0, 0
names.bind(("127.0.0.1", 53))


def answer() -> None:
    global lookups
    while True:
        query, caller = names.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_a = question[-4:-2] == b"\0\1"
        lookups += is_a
        reply = (
            query[:2]
            + b"\x81\x80\0\1\0"
            + bytes([is_a])
            + bytes(4)
            + question
            + b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" * is_a
        )
        timer = threading.Timer(delay, names.sendto, (reply, caller))
        timer.daemon = True
        timer.start()


threading.Thread(target=answer, daemon=True).start()

import shardroot
from shardroot import Client, Commit

node, addr = serve(TMP / "store", "--shards", 8, listen="127.0.0.1:7400")
client = Client("node.test:7400", timeout=5)
client.commit(Commit().put(0, "k", "v"))
time.sleep(2)
delay = 0 if "control" in sys.argv else 1000
node.send_signal(signal.SIGSTOP)
threading.Timer(3, node.send_signal, [signal.SIGCONT]).start()
results = []


def is_saved() -> bool:
    try:
        results.append(client.commit(Commit().put(0, "k", "v")) and "saved")
    except shardroot.Error as error:
        results.append(type(error).__name__)
    return results[-1] == "saved"


verdict(within(25, is_saved), f"{lookups} lookups; commits: {', '.join(results)}")
