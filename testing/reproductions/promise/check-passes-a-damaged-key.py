"""`backup check` reads everything, and fails if it finds damage (P237).

One of the two objects that hold a place's key has a flipped bit, so every backup hangs on the other.
`check` must fail, or mend it. With `control` nothing is damaged.
"""

import os
import sys

from rig import TMP, call, lines, put, run, verdict

store, place, file = TMP / "store", TMP / "place", TMP / "backup.key"
file.write_text(os.urandom(32).hex())
run("apply", "--dir", store, stdin=lines([{"ops": [put(0, "k", "v")]}]))
run("backup", "--dir", store, "--to", place, "--backup-key", file)
sound = (copy := place / "keys" / "a").read_bytes()
if "control" not in sys.argv:
    copy.write_bytes(sound[:30] + bytes([sound[30] ^ 1]) + sound[31:])
done = call("backup", "check", "--from", place, "--backup-key", file)
verdict(
    (done.returncode == 0) == (copy.read_bytes() == sound),
    f"check exits {done.returncode}: {done.stdout} {done.stderr}",
)
