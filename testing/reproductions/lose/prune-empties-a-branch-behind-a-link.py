"""`prune` always keeps a store's newest backup (1089). A settled `fork-1` is taken over by the store
that was restored from it, which reaches it by a symbolic link with a better name. A prune of the
place around it must leave those backups. With `control` it is given the branch's own path.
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
(link := TMP / "backups-of-other").symlink_to(branch)
to = branch if "control" in sys.argv else link
if call("backup", "--dir", other, "--to", to, "--take-over").returncode:
    verdict(True, "a branch cannot be taken over")
run("backup", "prune", "--from", place, "--keep", 1)
done = call("restore", "--from", branch, "--dir", TMP / "look")
verdict(done.returncode == 0, f"a restore exits {done.returncode}: {done.stderr[-150:]}")
