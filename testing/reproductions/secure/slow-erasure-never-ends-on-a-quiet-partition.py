"""The guide's slow erasure is followed to the letter: `erase`, wait for history, `backup --full`, and
wait for `--backup-keep`. No backup may then have the value (P221). The partition takes no further
commit. With `control` another group goes on writing.
"""

import contextlib
import os
import sys
import time

from pools import Pool

from rig import TMP, call, need, parse, run, verdict, within

HISTORY, KEEP = 4, 20
place, secret = TMP / "backups", os.urandom(24).hex()
place.mkdir()
schedule = ("--backup-to", place, "--backup-every", "1s", "--backup-keep", f"{KEEP}s")
pool = Pool("--history", f"{HISTORY}s", *schedule, partitions=1).form()
own = place / "partition-0"


def wait(seconds: float) -> None:
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        if "control" in sys.argv:
            run("put", *pool.at, "--group", "other", "k", time.time())
        time.sleep(0.5)


def holders() -> list[str]:
    found = []
    for pack in own.glob("packs/*.pack"):
        with contextlib.suppress(FileNotFoundError):
            found += [pack.name] * (secret.encode() in pack.read_bytes())
    return found


seq = run("put", *pool.at, "--group", "acme", "k", secret)[0]["root_seq"]
need(within(20, holders), "the value was not backed up")
time.sleep(1)
run("erase", *pool.at, "--group", "acme")
wait(HISTORY * 1.25 + 5)
run("backup", "--dir", pool.dirs[0], "--to", own, "--full")
wait(3 * KEEP)

left, values = holders(), []
if call("restore", "--from", own, "--seq", seq, "--dir", TMP / "look").returncode == 0:
    dump = call("dump", "--dir", TMP / "look", "--group", "acme", "--sealed")
    values = [it.get("value") for it in parse(dump.stdout)]
verdict(
    not left and secret not in values,
    f"after three times --backup-keep, {len(left)} packs have the value; restorable: {secret in values}",
)
