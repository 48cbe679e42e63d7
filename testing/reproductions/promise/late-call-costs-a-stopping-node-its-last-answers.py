"""A node that stops must answer the calls that it has taken. A caller opens one more just behind its
answer to the node's last ping, and widens that call's window, as grpcio does for each call.
With `control` it does not widen it.
"""

import socket
import struct
import sys

from rig import TMP, endpoint, need, serve, verdict

HEADERS, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 1, 4, 6, 7, 8
PATH = b"/shardroot.v1.Store/Locate"
HEAD = b"\x83\x86\x01\x01n\x04%c%b" % (len(PATH), PATH)


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


def next_ping():
    while header := answers.read(9):
        body = answers.read(int.from_bytes(header[:3], "big"))
        if header[3] == GOAWAY and body[7]:
            verdict(False, f"the open call was cut by a GOAWAY with error {body[7]}")
        if header[3] == PING:
            return body
    return need(False, "the connection was closed")


node, addr = serve(TMP / "store", "--shards", 8)
line = socket.create_connection(endpoint(addr), 60)
answers, ping = line.makefile("rb"), frame(PING, 0, 0, bytes(8))
line.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0))
line.sendall(frame(HEADERS, 4, 1, HEAD) + ping)
next_ping()
node.terminate()
wider = frame(WINDOW_UPDATE, 0, 3, b"\0\0\0\5") * ("control" not in sys.argv)
line.sendall(frame(PING, 1, 0, next_ping()) + frame(HEADERS, 4, 3, HEAD) + wider + ping)
next_ping()
verdict(True, "the connection outlived the late call")
