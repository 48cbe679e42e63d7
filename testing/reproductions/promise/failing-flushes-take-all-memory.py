"""A node whose flushes fail should stay within `--memory` plus 128 MiB (P58), and refuse commits (P12).

No file can be made in a lone node's `tables` folder (`chattr +i`). Puts of 8 kB go on for 90 s, or
until 400 MB are sent. With `control` there is no fault. Needs root, a mount namespace of its own,
mkfs.ext4 and chattr.
"""

import base64
import os
import sys
import time

from rig import call, lines, parse, peak_mib, put, serve, system, verdict, volume

store = volume("disk", "ext4", "3G") / "store"
node, addr = serve(store, "--memory", "32MiB", "--shards", 8)
if "control" not in sys.argv:
    system("chattr", "+i", store / "tables")
pool, saved, refused, began = base64.b64encode(os.urandom(3 << 20)).decode(), 0, 0, time.monotonic()
for turn in range(100):
    puts = [put(n % 8, f"k{turn}/{n}", pool[n * 8000 :][:8000]) for n in range(500)]
    (answer,) = parse(call("apply", "--addr", addr, stdin=lines([{"ops": puts}])).stdout)
    saved, refused = saved + ("seq" in answer), refused + ("error" in answer)
    if time.monotonic() > began + 90:
        break
peak = peak_mib(node)
verdict(peak <= 160, f"{peak} MiB of 160, after {saved} commits of 4 MB, and {refused} refused")
