"""Twelve compactions of a small group, on three copies, must not end a feed that
`--history 6h,64MiB` has room for. With `control` there are none.
"""

import subprocess
import sys

from rig import TMP, call, lines, need, next_line, run, spawn, verdict, within

flags = ("--groups", "--memory", "128MiB", "--history", "6h,64MiB")
up = spawn("cluster", "up", "--dir", TMP / "pool", *flags, stdout=subprocess.PIPE)
acme = ("--addr", next_line(up)["nodes"][0]["addr"], "--group", "acme")
ops = [{"op": "put", "lane": f"l{n}", "key": "k", "value": "v"} for n in range(200)]
run("apply", *acme, stdin=lines([{"ops": ops}]))
cursor = [line["cursor"] for line in run("watch", *acme, "--no-follow") if "cursor" in line][-1]


def feed():
    return call("watch", *acme, "--from", cursor, "--no-follow")


need(feed().returncode == 0, "the node keeps no history")
for n in range(12):
    run("put", *acme, "--lane", "x", f"k{n}", "v")
    if "control" not in sys.argv:
        run("compact", *acme)
has_ended = within(15, lambda: feed().returncode != 0)
verdict(not has_ended, f"after 12 small commits the feed gives {feed().stderr.strip() or 'all'}")
