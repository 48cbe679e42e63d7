"""After a purge, a new backup and a prune of those before it, no backup has the value (P220).

A store is rolled back, so a backup goes to `fork-1`. A value is then deleted and purged. The new
backup needs `--take-over`, and a prune keeps only that one. With `control` there is no rollback.
"""

import base64
import os
import shutil
import sys

from rig import TMP, call, lines, need, put, run, verdict

store, place, secret = TMP / "store", TMP / "place", os.urandom(200)


def commit(op):
    run("apply", "--dir", store, stdin=lines([{"ops": [op]}]))


commit({"op": "put", "shard": 0, "key": "s", "value_base64": base64.b64encode(secret).decode()})
shutil.copytree(store, TMP / "snapshot")
commit(put(1, "k", "one course"))
run("backup", "--dir", store, "--to", place)
if "control" not in sys.argv:
    for entry in store.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(TMP / "snapshot", store, dirs_exist_ok=True)
    commit(put(1, "k", "another"))
    need("fork-1" in call("backup", "--dir", store, "--to", place).stderr, "it did not fork")
commit({"op": "delete", "shard": 0, "key": "s"})
run("compact", "--dir", store, "--purge")
run("backup", "--dir", store, "--to", place, "--skip-history", "--take-over")
kept = run("backup", "prune", "--from", place, "--keep", 1)[0]["kept"]
files = [it for it in place.rglob("*") if it.is_file() and secret[20:60] in it.read_bytes()]
names = [str(it.relative_to(place)) for it in files]
verdict(not files, f"the prune exits 0 and keeps only {kept}; the value is in {names}")
