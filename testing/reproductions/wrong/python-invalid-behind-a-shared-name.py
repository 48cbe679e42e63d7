"""A sound commit should survive a planned handover, and never be called invalid. The client's one
address leads to any live node of the cluster, as a load balancer or a name with several addresses
does. It first leads to partition 0's leader, and when that stops, to a node of partition 1. With
`control` it then leads to another node of partition 0.
"""

import socket
import sys
import threading
import time
from contextlib import suppress

import shardroot
from rig import Cluster, need, verdict

cluster = Cluster(partitions=2).form()
leaders = [shardroot.Client(cluster.addr, partition=p).info().leader for p in (0, 1)]
behind = [leaders[0], *cluster.addrs[:3]] if sys.argv[1:] == ["control"] else leaders
listener = socket.create_server(("127.0.0.1", 0))


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def balance() -> None:
    while True:
        caller, _ = listener.accept()
        for addr in behind:
            with suppress(OSError):
                node = socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
                break
        for ends in (caller, node), (node, caller):
            threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=balance, daemon=True).start()
client = shardroot.Client(f"127.0.0.1:{listener.getsockname()[1]}", partition=0)
began = time.monotonic()
client.commit(shardroot.Commit().put(0, "k", "before"))
cluster.stop(cluster.addrs.index(leaders[0]))
time.sleep(0.2)
need(time.monotonic() - began < 1.9, "the stop outlasted what the client remembers of its leader")
try:
    outcome = client.commit(shardroot.Commit().put(0, "k", "after"))
except shardroot.Error as error:
    outcome = error
verdict(
    isinstance(outcome, shardroot.Receipt), f"the commit after the handover ended as {outcome!r}"
)
