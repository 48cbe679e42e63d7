"""A machine that is from before its last backup by hand must fork the place, unless its history proves
its descent. No process can be put back with its memory, so only the user's own files are.
"""

import os
import shutil

from rig import TMP, call, run, verdict


def next_backup(name, *, home, purges):
    """What a backup says once the user's files are `kept`, `older` or `gone`, and whether a restore goes."""
    store, place, state, old = (TMP / f"{name}-{it}" for it in ("store", "place", "state", "old"))
    os.environ["XDG_STATE_HOME"] = str(state)
    state.mkdir()
    backup = ("backup", "--dir", store, "--to", place, "--skip-history")
    run("put", "--dir", store, "--create", "--shard", 1, "k", "shared")
    run(*backup)
    shutil.copytree(state, old)
    run("put", "--dir", store, "--shard", 1, "k", "lost")
    run(*backup)
    if home != "kept":
        shutil.rmtree(state)
    if home == "older":
        old.rename(state)
    run("put", "--dir", store, "--shard", 1, "k", "later")
    # Backups to another place must not cover the rollback up.
    run("backup", "--dir", store, "--to", TMP / f"{name}-other")
    if purges:
        run("compact", "--dir", store, "--purge")
    made = call(*backup)
    restored = call("restore", "--from", place, "--dir", TMP / f"{name}-restored")
    return made.returncode, "from before that backup" in made.stderr, restored.returncode


got = [
    next_backup("back", home="older", purges=True),
    next_backup("proven", home="older", purges=False),
    next_backup("sound", home="kept", purges=True),
    next_backup("stranger", home="gone", purges=True),
]
verdict(got == [(1, True, 1)] + [(0, False, 0)] * 3, f"backup, its reason and restore: {got}")
