"""A machine that is from before its last backup by hand must fork the place, and a sound one must not,
whatever becomes of its user's files. No process can be put back with its memory, so both courses
draw the same random numbers. It needs a C compiler.
"""

import os
import shutil

from rig import TMP, call, run, verdict

from harness.clock import Clock
from harness.launch import system

(TMP / "same.c").write_text("""
#include <string.h>
long getrandom(void *bytes, unsigned long len, unsigned flags) { memset(bytes, 7, len); return len; }
""")
system("cc", "-shared", "-fPIC", "-o", TMP / "same.so", TMP / "same.c")
clock = Clock(TMP)


def put_as_before(store, value):
    """In the one line that both courses have."""
    preload = f"{clock.environment['LD_PRELOAD']} {TMP / 'same.so'}"
    os.environ.update(clock.environment, LD_PRELOAD=preload)
    run("put", "--dir", store, "--shard", 1, "k", value)
    del os.environ["LD_PRELOAD"]


def next_backup(name, *, goes_back, keeps_home, purges):
    """What a backup and then a restore exit with."""
    store, place, state, old = (TMP / f"{name}-{it}" for it in ("store", "place", "state", "old"))
    os.environ["XDG_STATE_HOME"] = str(state)
    backup = ("backup", "--dir", store, "--to", place, "--skip-history")
    run("put", "--dir", store, "--create", "--shard", 1, "k", "shared")
    run(*backup)
    shutil.copytree(store, old)
    clock.shift(60 * goes_back)
    put_as_before(store, "lost")
    clock.shift(0)
    run(*backup)
    if not keeps_home:
        shutil.rmtree(state, ignore_errors=True)
    if goes_back:
        for it in store.iterdir():
            shutil.rmtree(it) if it.is_dir() else it.unlink()
        shutil.copytree(old, store, dirs_exist_ok=True)
        put_as_before(store, "other")
    run("put", "--dir", store, "--shard", 1, "k", "later")
    # Backups to another place must not cover the rollback up.
    run("backup", "--dir", store, "--to", TMP / f"{name}-other")
    if purges:
        run("compact", "--dir", store, "--purge")
    made = call(*backup)
    restored = call("restore", "--from", place, "--dir", TMP / f"{name}-restored")
    return made.returncode, restored.returncode


got = [
    next_backup("back", goes_back=True, keeps_home=True, purges=True),
    next_backup("homeless", goes_back=True, keeps_home=False, purges=True),
    next_backup("proven", goes_back=False, keeps_home=False, purges=False),
    next_backup("sound", goes_back=False, keeps_home=True, purges=True),
    next_backup("stranger", goes_back=False, keeps_home=False, purges=True),
]
verdict(got == [(1, 1)] * 2 + [(0, 0)] * 3, f"backup and restore: {got}")
