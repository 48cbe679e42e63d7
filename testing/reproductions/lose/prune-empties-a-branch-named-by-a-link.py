"""`prune` always keeps a store's newest backup (1089, 1104, 1139). The copy that forked goes on backing
up to its branch, through a symbolic link. A prune of the place around it must leave those backups.
With `control` the path has no link.
"""

import shutil
import sys

from rig import TMP, call, lines, put, run, verdict

store, other, place = TMP / "store", TMP / "other", TMP / "place"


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
run("restore", "--from", place, "--backup", 1, "--dir", other)
run("backup", "--dir", other, "--to", place, "--take-over")

save(store, "later")
(link := TMP / "link").symlink_to(place / "fork-1")
run("backup", "--dir", store, "--to", link.resolve() if "control" in sys.argv else link)
run("backup", "prune", "--from", place, "--keep", 1)
done = call("restore", "--from", place / "fork-1", "--dir", TMP / "look")
verdict(done.returncode == 0, f"a restore exits {done.returncode}: {done.stderr[-150:]}")
