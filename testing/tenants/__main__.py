"""Checks the promises about groups from outside, on a pool whose machines fail under load.

It needs root, nft, grpcurl, the Python client, and the TypeScript client as `npm ci` builds it.
"""

import argparse
import gc
import os
import pickle
import random
import re
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))  # For `harness`.
sys.path.append(str(Path(__file__).resolve().parents[1] / "promises"))  # For `record`.

import chat
import secrecy
from audits import Audits
from faults import BAD_DISKS, FULL_DECK, SCRUB_PERIOD, SHORT_DECK, Faults
from lies import check_lies
from machines import Pool
from record import Tally
from replay import History, judge
from users import LANGUAGES, Users

from harness import launch

# A run that made none of one of these has not tried what it is for.
REQUIRED = [
    *(
        f"Groups: {it}, {language}"
        for it in ("receipts hold", "saved with born", "linearizable reads")
        for language in LANGUAGES
    ),
    *(f"Dumps: {it}" for it in ("node", "fresh", "backup", "backup at", "restored")),
    "Certificates: all else is denied",
    "Dumps: durable",
    "Dumps: whole directory",
    "Faults: moves",
    "Feed: a snapshot is at one root",
    "Groups: a retry gets its receipt",
    "Groups: receipts hold, erase",
    "Groups: unknown only by a timeout",
    "Letters: a dump leaves none behind",
    "Letters: each arrives, in order",
    "Ranges: a tenure never falls",
    "Retention: never early, by feeds",
]


def play(pool, history, args):
    secret, users = secrecy.Secret(pool), Users(pool, history, args.seed)
    deck = (SHORT_DECK if args.short else FULL_DECK) + BAD_DISKS * 2 * args.bad_disks
    faults = Faults(pool, random.Random(args.seed))
    users.start()
    (audits := Audits(users)).start()
    old_key = users.threads.submit(lambda: time.sleep(30) or secrecy.change_key(pool))
    faults.play(deck, args.seconds)
    users.stop()
    pool.run("cluster", "auto", "--balance=off")
    time.sleep(20)  # For the last letters, expiries and backups.
    users.finish()
    audits.check_rest()
    secrecy.check_denials(pool)
    secrecy.check_keys(pool, old_key.result())
    secret.check_backups()
    restore = "cluster", "restore", "--from", pool.place, "--backup-key", pool.key
    launch.system(*pool.command(*restore, pool.describe("drill", replicas=1)))
    for group in chat.GROUPS:
        order = users.dump("restored", group, pool.addr("drill"), *pool.tls("read"))
        pool.check("Backups: a restored pool serves every group", order is not None, group)
    for machine in [it for it in pool.all() if it.cluster == "drill"]:
        machine.scrap()
    secret.check_erasure()


def main():
    parser = argparse.ArgumentParser(prog="python3 testing/tenants", description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardroot"))
    parser.add_argument("--seed", type=int, default=1, help="picks the requests and the faults")
    parser.add_argument("--seconds", type=float, default=1, help="of faults, in whole decks")
    parser.add_argument("--short", action="store_true", help="a deck of 8 faults, not 24")
    parser.add_argument("--bad-disks", action="store_true", help="add 10 faults of disks to it")
    parser.add_argument("--forge", action="store_true", help="also tell the judge lies")
    args = parser.parse_args()
    # As the first process of a namespace, it takes every node and mount with it when it ends.
    if os.getpid() != 1:
        apart = ["--net", "--pid", "--kill-child", "--mount-proc", "--propagation=private"]
        os.execlp("unshare", "unshare", *apart, sys.executable, *sys.argv)
    launch.system("ip", "link", "set", "lo", "up")
    gc.disable()  # Its pauses over a large history would stop the load.
    home, tally = Path(tempfile.mkdtemp(prefix="tenants-")), Tally()
    history, problem = History(time.time() - time.monotonic()), None
    flags, harmed = [f"--scrub-period={SCRUB_PERIOD}s"] * args.bad_disks, {}
    with launch.Launcher() as launcher:
        try:
            play(Pool(args.binary.resolve(), home, launcher, tally, flags, harmed), history, args)
        except Exception as error:
            traceback.print_exception(problem := error)
    tally.check("Run: it finishes", not problem, repr(problem))
    for log in home.glob("*.log"):
        tally.check("Run: no command panics", b"panicked" not in log.read_bytes(), log)
        # A dead disk harms no file, so its read errors are no damage either: see bug 465.
        claims = re.findall(rb".*found damage.*", log.read_bytes()[: harmed.get(log)])
        tally.check("Run: no node finds damage", not claims, log, claims[:1])
    (home / "history.pickle").write_bytes(pickle.dumps(history))
    if history.orders:
        tally.add(judge(history))
    if args.forge and not tally.violations:
        tally.add(check_lies(history))
    for name in REQUIRED + ["Faults: files harmed"] * args.bad_disks:
        tally.check("Run: each check was made", tally.checked[name], name)
    report(tally, history)
    if tally.violations:
        sys.exit(f"The logs, disks and history are in {home}")
    shutil.rmtree(home)


def report(tally, history):
    failed = (it for it in history.calls if it.outcome != "ok")
    texts = (f"{it.outcome}: {it.result.get('message', '')}".strip() for it in failed)
    for text, count in Counter(re.sub(r"\S*\d\S*", "N", it)[:140] for it in texts).most_common(25):
        print(f"{count:10,}  ({text})")
    for name, count in sorted(tally.checked.items()):
        evidence = [text for broken, text in tally.violations if broken == name]
        print(f"{count:10,}  {name}", *[f"({len(evidence)} FAILED)"] * bool(evidence))
        for text in evidence[:2]:
            print(f"{'':12}{text}")


main()
