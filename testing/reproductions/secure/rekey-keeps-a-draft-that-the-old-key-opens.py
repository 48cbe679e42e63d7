"""After `backup rekey`, the old key opens nothing in the destination (P247, P243).

A first backup is killed as it saves the place's key, and is run again. The key is then changed.
Someone who has the old key, and sees the destination only afterward, must not be able to restore.
With `control` nothing is killed.
"""

import os
import shutil
import sys

from rig import TMP, call, lines, need, put, run, verdict

store, place, old, both = (TMP / name for name in ("store", "place", "old.key", "both.key"))
old.write_text(os.urandom(32).hex())
both.write_text(f"{os.urandom(32).hex()}\n{old.read_text()}")
run("apply", "--dir", store, stdin=lines([{"ops": [put(0, "k", "secret")]}]))
backup = ("backup", "--dir", store, "--to", place, "--backup-key", old)
if "control" not in sys.argv:
    inject = "inject=rename,renameat,renameat2:signal=KILL"
    call(*backup, wrap=("env", "-u", "HOME", "-u", "XDG_STATE_HOME", "strace", "-f", "-e", inject))
    need((place / "keys/a").exists() and not (place / "keys/b").exists(), "the kill missed")
run(*backup)
run("backup", "rekey", "--from", place, "--backup-key", both)
run("backup", "prune", "--from", place, "--backup-key", both, "--keep", 1)
for n, left in enumerate((place / "keys").iterdir()):
    shutil.copy(left, shutil.copytree(place, TMP / f"copy{n}") / "keys/a")
    done = call("restore", "--from", TMP / f"copy{n}", "--dir", TMP / "look", "--backup-key", old)
    if done.returncode == 0:
        verdict(False, f"after the rekey, the old key restores the backup through keys/{left.name}")
verdict(True, "the old key opens nothing")
