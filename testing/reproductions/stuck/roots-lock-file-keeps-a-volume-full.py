"""A `--full` backup that fills the volume must remove its packs, whoever made an earlier one.

The store and its place belong to a service's user. Root has made one `--full` backup there, as under
`sudo`. The store grows, and the user's next `--full` does not fit. With `control` the user made the
earlier one too. Needs root.
"""

import os
import shutil
import sys

import rig
from rig import TMP, call, free_mib, lines, mount, need, put, run, verdict

rig.BIN = str(shutil.copy(rig.BIN, TMP / "shardroot"))
home, volume = TMP / "home", mount("volume", "-t", "tmpfs", "-o", "size=200m", "tmpfs")
home.mkdir()
os.chown(home, 65534, 65534)
user = "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "env", f"HOME={home}"
root = "env", f"HOME={TMP}"
store, place = ("--dir", home / "store"), ("--to", volume / "place")


def write(keys: range) -> None:
    text = lines({"ops": [put(n % 8, f"k{n}", os.urandom(50_000).hex())]} for n in keys)
    run("apply", *store, "--shards", 8, stdin=text, wrap=user)


write(range(1))
run("backup", *store, *place, wrap=user)
run("backup", *store, *place, "--full", wrap=user if "control" in sys.argv else root)
write(range(1, 1500))
run("backup", *store, *place, "--skip-history", wrap=user)
(volume / "other").write_bytes(bytes(free_mib(volume) - 40 << 20))
before = free_mib(volume)
full = call("backup", *store, *place, "--full", "--jobs", 1, wrap=user)
need(full.returncode == 1 and "space" in full.stderr, f"it did not fill the volume: {full.stderr}")
after = free_mib(volume)
write(range(1500, 1700))
later = call("backup", *store, *place, "--skip-history", wrap=user).returncode
verdict(
    after >= before - 1 and later == 0,
    f"{before} MiB were free before the failed backup and {after} after it; the next exited {later}",
)
