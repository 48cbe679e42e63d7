"""Upgrades a pool from the last release's own binary, one node at a time and under load.

python testing/upgrade calm|storm|absent [SEED]

SHARDROOT_PREVIOUS names that binary, and SHARDROOT the new one. Commits, letters, moves, feeds and
scheduled backups go on throughout, half of them through the old binary's client. None may fail.

`calm` is the manual's loop. No alert may fire, so it needs `prometheus`. It prints the longest
commit, which it judges only with `--timed`, for an idle machine.
`storm` takes the nodes in a random order among kills and pauses, and has a lone partition too. It
replaces an old node, takes one back to the old release, and tries that where it must be refused.
`absent` upgrades each partition while one of its copies is down, or comes back far behind.

It exits as the scripts in `testing/reproductions` do. After a failure it keeps the nodes' logs.
"""

import argparse
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "reproductions"))

import absent
import calm
import storm

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("story", choices=["calm", "storm", "absent"])
parser.add_argument("seed", type=int, nargs="?", default=1)
parser.add_argument("--timed", action="store_true")
args = parser.parse_args()
if args.story == "calm":
    calm.play(args.seed, args.timed)
elif args.story == "absent":
    absent.play(args.seed)
else:
    storm.play(args.seed)
