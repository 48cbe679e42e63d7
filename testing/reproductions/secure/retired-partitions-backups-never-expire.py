"""An erased group must leave the backups after `--backup-keep`, also a retired partition's."""

import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within


def put(key):
    ops = [{"op": "put", "lane": "c", "key": key, "value": "secret"}]
    run("apply", *pool.at, "--group", group, stdin=lines([{"ops": ops}]))


def is_restorable():
    source = "--from", place / "partition-0", "--at", moment
    return "secret" in call("dump", *source, "--group", group).stdout


(place := TMP / "backups").mkdir()
schedule = "--backup-to", place, "--backup-every", "1s", "--backup-keep", "25s"
pool = Pool("--history", "4s", *schedule, replicas=3).form()
group = pool.group_in(0)
put("a")
time.sleep(2)
moment = datetime.now(UTC).isoformat()
time.sleep(1)
put("b")
need(within(20, is_restorable, 0.5), "no backup has the value")
if "control" in sys.argv:
    pool.move(group, 1)
else:
    pool.retire(0)
run("erase", *pool.at, "--group", group)
has_gone = within(55, lambda: not is_restorable(), 1)
verdict(
    has_gone, f"after twice --backup-keep, the erased group is {'gone' if has_gone else 'there'}"
)
