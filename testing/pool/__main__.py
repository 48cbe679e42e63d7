"""Trials of a pool that runs itself, on real nodes. They need root, for a network of their own.

python3 testing/pool fleet --partitions 300
python3 testing/pool crowd --partitions 300 --clients 1000 --groups-each 40
python3 testing/pool balance
python3 testing/pool move --gigabytes 2
python3 testing/pool restore --partitions 100
python3 testing/pool takeover --partitions 30

Each prints its figures as JSON lines, and fails if a target is missed.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))  # For `harness`.

import balance
import crowd
import fleet
import move
import restore
import takeover
from cluster import Cluster

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--binary", default="target/release/shardroot", type=Path)
parser.add_argument("--logs", type=Path, help="keep the nodes' logs in this folder")
trials = parser.add_subparsers(required=True)
for trial in (fleet, crowd, balance, move, restore, takeover):
    own = trials.add_parser(trial.__name__, help=trial.__doc__)
    own.set_defaults(run=trial.run)
    for flag, default in trial.FLAGS.items():
        own.add_argument(f"--{flag}", type=type(default), default=default, help=f"[{default}]")
args = parser.parse_args()

# As the first process of a namespace, it takes every node with it when it ends.
if os.getpid() != 1:
    with tempfile.TemporaryDirectory() as home:
        unshare = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
        command = [*unshare, "--propagation", "private", sys.executable, *sys.argv]
        sys.exit(subprocess.run(command, env=os.environ | {"POOL_HOME": home}).returncode)

home = Path(os.environ["POOL_HOME"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
cluster = Cluster(args.binary.resolve(), home, args.logs or home)
args.run(cluster, args)
sys.exit(f"missed: {'; '.join(cluster.missed)}" if cluster.missed else 0)
