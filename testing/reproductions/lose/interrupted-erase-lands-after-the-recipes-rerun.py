"""If the recipe for one group exits with 0, the group is as it was backed up, and stays so (restore.md).

The operator's network fails just as `erase` sends its commit. The operator interrupts the recipe, the
network returns, and the recipe is run again, as the manual says. Three copies and a catalogue run
throughout. With `control` the network fails just before that `erase` begins. With `patient` nobody
interrupts, and `erase` fails by itself after 30 s.
"""

from isolation import isolate

isolate(network=True)

import os
import re
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime

from pools import Pool

import rig
from rig import BIN, TMP, cleanup, need, run, system, verdict, within

OPERATOR = 61000  # The group id of the first `erase`, which tells its packets apart.


def values():
    return {it["key"]: it["value"] for it in run("dump", *pool.at, "--group", "acme")[1:]}


signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job would inherit none.
system("ip", "link", "set", "lo", "up")
(backups := TMP / "backups").mkdir()
log = os.open(TMP / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
flags = "--backup-to", backups, "--backup-every", "1s"
pool = Pool(*flags, partitions=1, replicas=3, stderr=log).form()
run("put", *pool.at, "--group", "acme", "k", "backed-up")
time.sleep(3)
moment = datetime.now(UTC).isoformat()
time.sleep(2)
run("put", *pool.at, "--group", "acme", "k", "spoilt")
time.sleep(3)
recipe = pool.recipe_for_one_group(backups, moment)
marked = recipe.replace(f"{BIN} erase", f"setpriv --regid={OPERATOR} --clear-groups {BIN} erase")

# The commit is its first packet of this size after its questions. From then on all are lost.
first = "" if "control" in sys.argv else "tcp sport @asked meta length 190-250"
(TMP / "rules").write_text(f"""table ip cut {{
    set ports {{ type inet_service; flags dynamic; }}
    set asked {{ type inet_service; flags dynamic; }}
    set down {{ type inet_proto; flags dynamic; }}
    chain out {{ type filter hook output priority 0;
        meta skgid {OPERATOR} add @ports {{ tcp sport }}
        meta skgid {OPERATOR} {first} add @down {{ ip protocol }}
        meta skgid {OPERATOR} meta length 125-180 add @asked {{ tcp sport }}
    }}
    chain in {{ type filter hook input priority 0;
        ip protocol @down tcp sport @ports drop
        ip protocol @down tcp dport @ports drop
    }}
}}""")
system("nft", "-f", TMP / "rules")
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
attempt = cleanup.start(["sh", "-c", marked], cwd=TMP, start_new_session=True, **quiet)
listing = ["nft", "list", "set", "ip", "cut", "down"]
need(within(30, lambda: "elements" in rig.launch.call(listing).stdout), "the network never failed")
time.sleep(7.5)  # TCP next sends at about 13 s.
if attempt.poll() is None and "patient" not in sys.argv:
    os.killpg(attempt.pid, signal.SIGINT)
need(attempt.wait(90) != 0, "the first run did not fail")
if "patient" in sys.argv:
    need("unknown" in (TMP / "erase.log").read_text(), "the commit was not sent")
system("nft", "delete table ip cut")
need(values() == {"k": "spoilt"}, "the erasure was not held up")

rerun = rig.launch.call(["sh", "-c", recipe], cwd=TMP, timeout=120)
if rerun.returncode:
    verdict(True, f"the rerun is refused: {rerun.stderr}")
run("put", *pool.at, "--group", "acme", "later", "saved")
wanted, began = {"k": "backed-up", "later": "saved"}, time.monotonic()
within(35, lambda: values() != wanted, 0.3)
took = time.monotonic() - began
arrived = len(re.findall(r"audit.*erase", (TMP / "log").read_text()))
need(arrived == 2 or len(sys.argv) > 1, f"{arrived} erasures arrived, so another packet was held")
verdict(
    values() == wanted,
    f"the rerun exits with 0, a put is saved, and {took:.0f} s later the group is {values()}",
)
