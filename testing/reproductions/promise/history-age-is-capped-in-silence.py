"""`--history 24h` should keep a day of history, or the manual should say that 2% of the disk still
bounds it, and the node warn.

On an empty disk of 1 GiB, 64 MB is written, and a feed is asked for from the start. Run it in the
checkout, as root, in a mount namespace of its own: it reads cli.md. With `control` the setting
is `24h,500MiB`.
"""

import sys
import time
from pathlib import Path

from rig import TMP, call, fill, free_mib, mount, serve, verdict

store = mount("disk", "-t", "tmpfs", "-o", "size=1g", "tmpfs") / "store"
node, addr = serve(
    store, "--shards", 8, "--history", "24h,500MiB" if sys.argv[1:] == ["control"] else "24h"
)
start = time.monotonic()
fill(addr, list(range(4000)), 8)
time.sleep(8)
feed = call("watch", "--addr", addr, "--from", 0, "--no-follow")
[row] = (
    line
    for line in Path("docs/reference/cli.md").read_text().splitlines()
    if line.startswith("| `--history")
)
is_told = "2%" in row.split("|")[3] or "WARN" in (TMP / "serve.log").read_text()
verdict(
    feed.returncode == 0 or is_told,
    f"{time.monotonic() - start:.0f} s after the first commit, with {free_mib(store)} MiB free, "
    f"the feed exited {feed.returncode}: {feed.stderr}",
)
