"""Two rules of cli.md should hold for the settings of backups too.

A relative path in a config file starts from that file's directory, and a bare number that has
surely lost its unit is refused.
"""

import os
import subprocess

from rig import TMP, need, next_line, run, spawn, verdict, within

meant, other = TMP / "etc" / "backups", TMP / "backups"
meant.mkdir(parents=True)
other.mkdir()
config = TMP / "etc" / "node.toml"
config.write_text(
    'dir = "store"\ncreate = true\nshards = 8\nlisten = "127.0.0.1:0"\nbackup_to = "backups"\nbackup_every = "1s"\n'
)
ready = next_line(spawn("serve", "--config", config, cwd=TMP, stdout=subprocess.PIPE))
need(ready, "the node did not start")
run("put", "--addr", ready["addr"], "--shard", 1, "k", os.urandom(2000).hex())
need(within(30, lambda: any(meant.iterdir()) or any(other.iterdir())), "no backup was made")

store = TMP / "etc" / "store"
run("backup", "--dir", store, "--to", TMP / "place")
slow = {
    "backup": spawn("backup", "--dir", store, "--to", TMP / "slow", "--rate", 50),
    "restore": spawn("restore", "--from", TMP / "place", "--dir", TMP / "restored", "--rate", 50),
}
within(10, lambda: all(child.poll() is not None for child in slow.values()))
taken = [name for name, child in slow.items() if child.poll() != 2]
verdict(
    any(meant.iterdir()) and not taken,
    f"backup_to starts from {'the file' if any(meant.iterdir()) else 'the working directory'}; --rate 50 is taken as 50 bytes a second by {taken}",
)
