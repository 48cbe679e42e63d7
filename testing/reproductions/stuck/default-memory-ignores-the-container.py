"""With no `--memory`, a node should take 400 MB within its container's 384 MiB. Needs root, and the
memory controller of cgroup v1. The group is made inside this script's own, and removed.
"""

import os
from pathlib import Path

from rig import TMP, call, kill, lines, need, put, serve, verdict

groups = [line.split(":") for line in Path("/proc/self/cgroup").read_text().split()]
own = [path for _, controller, path in groups if controller == "memory"]
need(os.geteuid() == 0 and own, "this needs root, and cgroup v1")
group = Path(f"/sys/fs/cgroup/memory{own[0]}/repro-{os.getpid()}")
group.mkdir()
(group / "memory.limit_in_bytes").write_text(str(384 << 20))
enter = ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "-"]
node, addr = serve(TMP / "store", "--history", "16MiB", wrap=enter)
for turn in range(20):
    puts = ({"ops": [put(n % 4096, f"{turn}/{n}", os.urandom(1000).hex())]} for n in range(10_000))
    if call("apply", "--addr", addr, "--timeout", "10s", stdin=lines(puts)).returncode:
        break
is_alive = node.poll() is None
kill(node)
group.rmdir()
need(turn == 19 or not is_alive, "the load failed")
verdict(is_alive, f"after {20 * turn + 20} MB, the node runs: {is_alive}")
