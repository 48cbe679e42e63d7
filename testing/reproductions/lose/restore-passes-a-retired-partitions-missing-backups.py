"""A restore never falls back to an older backup by itself. The records of a retired partition's last
backups are missing. A restore to a time that only those covered must be refused, as it is for a
partition that was not retired (`live`). With `control` no record is missing.
"""

import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, run, verdict

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", "--history", "5s").form()
group, records = pool.group_in(1), backups / "partition-1/backups"
for value in ("old", "new"):
    earlier = set(records.glob("*"))
    run("put", *pool.at, "--group", group, "k", value)
    time.sleep(4)
moment = datetime.now(UTC).isoformat()
time.sleep(4)
if "live" not in sys.argv:
    pool.retire(1)
    time.sleep(2)
pool.kill()
if "control" not in sys.argv:
    for record in set(records.iterdir()) - earlier:
        record.unlink()

new = Pool()
done = call("cluster", "restore", "--from", backups, new.topology, "--take-over", "--at", moment)
if done.returncode:
    verdict("control" not in sys.argv, f"the restore is refused: {done.stderr}")
value = run("get", *new.at, "--group", group, "k")[0]["value"]
verdict(value == "new", f"the restore exits with 0, and the key is {value!r}")
