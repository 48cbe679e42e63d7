"""A destination belongs to one store, and `prune` always keeps the newest backup. After a fork is
settled, the other copy is restored from `fork-1`, and goes on backing up there with `--take-over`,
as restore.md says. A prune of the first place must leave those backups. With `control` there is
none.
"""

import shutil
import sys

from rig import TMP, call, lines, put, run, verdict

store, other, place = TMP / "store", TMP / "other", TMP / "place"
branch = place / "fork-1"


def save(where: object, value: str) -> None:
    run("apply", "--dir", where, stdin=lines([{"ops": [put(0, "k", value)]}]))


save(store, "common")
shutil.copytree(store, TMP / "snapshot")
save(store, "one")
run("backup", "--dir", store, "--to", place)
for it in store.iterdir():
    shutil.rmtree(it) if it.is_dir() else it.unlink()
shutil.copytree(TMP / "snapshot", store, dirs_exist_ok=True)
save(store, "two")
call("backup", "--dir", store, "--to", place)
run("backup", "--dir", store, "--to", place, "--take-over")

run("restore", "--from", branch, "--dir", other)
save(other, "later")
if call("backup", "--dir", other, "--to", branch, "--take-over").returncode:
    verdict(True, "a branch cannot be taken over")
if "control" not in sys.argv:
    run("backup", "prune", "--from", place, "--keep", 1)
done = call("restore", "--from", branch, "--dir", TMP / "look")
verdict(done.returncode == 0, f"a restore exits {done.returncode}: {done.stderr[-150:]}")
