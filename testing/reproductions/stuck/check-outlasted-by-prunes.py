"""`backup check` should end while backups and prunes go on: a prune "is safe beside a running
backup or check" (backup.md).

Nothing is damaged. Every 2 s all but the last four backups are pruned, so none lasts as long as one
pass. The --rate makes one pass last longer than that, as a large place does by its size. The check
must then fail and say why. With `control` the prunes are dry runs, and it must pass.
"""

import subprocess
import sys
import time
from pathlib import Path

from rig import TMP, need, run, serve, spawn, verdict, within

PASS_S, LIMIT, KEEP = 20, 45, 4
places = TMP / "places"
places.mkdir()
place = places / "partition-0"
_, addr = serve(TMP / "store", "--shards", 8, "--backup-to", places, "--backup-every", "1s")
spawn("bench", "--addr", addr, "--rate", 200, "--duration", "120s")
need(within(60, (place / "backups" / f"{KEEP:010}.backup").exists), "there were too few backups")

size = sum(pack.stat().st_size for pack in (place / "packs").glob("*.pack"))
began = time.monotonic()
check = spawn(
    "backup",
    "check",
    "--from",
    place,
    "--jobs",
    1,
    "--rate",
    f"{size // PASS_S}B",
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
)
prunes = 0
while not within(2, lambda: check.poll() is not None) and time.monotonic() - began < LIMIT:
    prunes += bool(
        run(
            "backup",
            "prune",
            "--from",
            place,
            "--keep",
            KEEP,
            *["--dry-run"] * ("control" in sys.argv),
        )[0]["removed"]
    )
if check.poll() is not None:
    said = check.communicate()[1].decode()
    if "pruned faster than" in said:
        is_due = "control" not in sys.argv and prunes and check.returncode != 0
        verdict(is_due, f"after {prunes} prunes it exits {check.returncode}, and says: {said}")
    need(check.returncode == 0, f"the check failed: {said}")
    verdict(True, f"the check ended after {time.monotonic() - began:.0f} s and {prunes} prunes")
read = int(Path(f"/proc/{check.pid}/io").read_text().split()[1])
verdict(
    False,
    f"a check of {PASS_S} s has printed nothing after {LIMIT} s and {prunes} prunes, and has read {read / size:.0f} times the size of the place",
)
