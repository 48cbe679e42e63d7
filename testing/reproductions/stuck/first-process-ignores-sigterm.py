"""As a container's first process, `watch` ends on SIGTERM, and `serve` still closes its store."""

import os
import signal
import subprocess
from pathlib import Path

from rig import TMP, need, next_line, run, spawn, verdict, within

FIRST = ["unshare", "--pid", "--fork", "--kill-child"]


def exit_code_of(*args):
    command = spawn(*args, "--dir", TMP / "store", wrap=FIRST, stdout=subprocess.PIPE)
    need(next_line(command), f"{args[0]} did not start")
    inner = Path(f"/proc/{command.pid}/task/{command.pid}/children").read_text()
    os.kill(int(inner), signal.SIGTERM)
    within(30, lambda: command.poll() is not None)
    return command.poll()


run("put", "--create", "--dir", TMP / "store", "--shard", 1, "k", "v")
codes = [exit_code_of("watch", "--from", 0), exit_code_of("serve", "--listen", "127.0.0.1:0")]
verdict(codes == [143, 0], f"watch and serve ended with {codes}")
