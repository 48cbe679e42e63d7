"""What an interrupted command has left on its way must not land behind that command's rerun.

The network holds each command's commit, and the command is killed. It is run again, a later command
changes the same thing, and only then does the network deliver. With `control` it never does.
"""

import subprocess
import sys
import threading
import time

from rig import TMP, call, kill, lines, need, put, run, serve, spawn, verdict

from harness.proxy import Proxy, tell_nobody

MARK = "0123456789"


class Network:
    """Leads to `addr`, and holds a connection from the first bytes that have `MARK`."""

    def __init__(self, addr):
        self.holds, self.delivers = threading.Event(), threading.Event()
        self.addr = Proxy(addr, self.carry, ending=tell_nobody).addr

    def carry(self, _link, chunks):
        for data in chunks:
            if MARK.encode() in data:
                self.holds.set()
                self.delivers.wait()
            yield data


def is_undone(addr, command, later, read, stdin=""):
    network = Network(addr)
    first = spawn(*command, "--addr", network.addr, stdin=subprocess.PIPE)
    first.stdin.write(stdin.encode())
    first.stdin.close()
    need(network.holds.wait(20), f"{command[0]} sent nothing")
    kill(first)
    run(*command, "--addr", addr, stdin=stdin)
    run("apply", "--addr", addr, stdin=lines([{"ops": later}]))
    before = call(*read, "--addr", addr).stdout
    if "control" not in sys.argv:
        network.delivers.set()
    time.sleep(1)
    return call(*read, "--addr", addr).stdout != before


_, plain = serve(TMP / "plain")
get, rules = ("get", "--shard", 0), ("retention", "list")
dump = lines([{"shard": 0, "key": "l", "value": MARK}])
remove = {"op": "set_retention", "shard": 0, "keys": MARK, "after": None}
cases = {
    "put": (("put", "--shard", 0, "p", MARK), [put(0, "p", "later")], (*get, "p")),
    "delete": (("delete", "--shard", 0, MARK), [put(0, MARK, "later")], (*get, MARK)),
    "apply": (
        ("apply",),
        [put(0, "a", "later")],
        (*get, "a"),
        lines([{"ops": [put(0, "a", MARK)]}]),
    ),
    "load": (
        ("load", "--overwrite"),
        [{"op": "delete", "shard": 0, "key": "l"}],
        (*get, "l"),
        dump,
    ),
    "retention set": (("retention", "set", "--keys", MARK, "--after", "1h"), [remove], rules),
}
undone = [name for name, case in cases.items() if is_undone(plain, *case)]
verdict(not undone, f"commands that undid a later commit: {undone}")
