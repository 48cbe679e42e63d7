"""The manual's recipe works: an empty commit "before each `backup --dir` ... of the catalogue".

With `control` the recipe is used on partition 0.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, verdict

pool = Pool().form()
time.sleep(3)
node, names = (0, [0]) if "control" in sys.argv else (2, ["catalogue", 2**32 - 1])
addrs = pool.addrs[0] if node == 0 else ",".join(pool.addrs[2:])
for name in names:
    sent = call("apply", "--addr", addrs, "--partition", name, "--timeout=3s", stdin='{"ops":[]}\n')
time.sleep(1)
backup = call("backup", "--dir", pool.dirs[node], "--to", TMP / "backup")
verdict(
    not backup.returncode,
    f"backup exits {backup.returncode}, and the empty commit {sent.returncode}: {sent.stderr}",
)
