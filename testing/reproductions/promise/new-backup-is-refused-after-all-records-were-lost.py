"""A backup that exits 0 restores (P81).

All of a destination's records are lost. The operator makes a `--full` backup, as the errors advise.
`restore` must then give it. With `control` only the newest record is lost.
"""

import sys

from rig import TMP, call, lines, put, run, verdict

store, place = TMP / "store", TMP / "backups"
for value in "123":
    run("apply", "--dir", store, stdin=lines([{"ops": [put(0, "k", value)]}]))
    run("backup", "--dir", store, "--to", place)
records = sorted((place / "backups").iterdir())
for record in records[-1:] if "control" in sys.argv else records:
    record.unlink()
run("backup", "--dir", store, "--to", place, "--full")
done = call("restore", "--from", place, "--dir", TMP / "restored")
errors = [it for it in done.stderr.splitlines() if it.startswith("error")]
verdict(not done.returncode, f"the backup exits 0, and its restore {done.returncode} {errors}")
