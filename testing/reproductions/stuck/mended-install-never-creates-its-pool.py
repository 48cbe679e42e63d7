"""A first `helm install` asks for more cores than any machine has, so its nodes stay pending. The
`helm upgrade` that mends this must give a pool. With `control` the install is right at once. It needs
what `testing/kubernetes` needs.
"""

import os
import shutil
import sys
from pathlib import Path

import rig
from rig import BIN, TMP, cleanup, need, verdict, within

from harness.launch import system

need(shutil.which("helm") and shutil.which("kube-apiserver"), "this needs Helm and Kubernetes")
tests = Path(rig.__file__).resolve().parents[1] / "kubernetes"
sys.path.append(str(tests))
os.environ["SHARDROOT"] = BIN
kit = {"__file__": str(tests / "__main__.py")}
exec((tests / "__main__.py").read_text().removesuffix("main()\n"), kit)
kit["VALUES"] |= {"gateway": {"replicas": 0}, "backup": {}, "sparesPerZone": 0}
kit["VALUES"]["node"]["args"] = []
trial = kit["Trial"](TMP, cleanup)

cores = 2 if "control" in sys.argv else 200
system(*trial.apply("install", "prod", f"node.resources.requests.cpu={cores}"))
if "control" in sys.argv:
    trial.await_pool(1)
trial.until("the first job runs", lambda: trial.kubelet.current("prod-grow-1"))
system(*trial.apply("upgrade", "prod", "node.resources.requests.cpu=2"))
trial.until(
    "every node is ready",
    lambda: [it.is_ready for it in trial.kubelet.current("prod-node")] == [True] * 3,
)
if within(60, lambda: trial.shardroot("put", "--group=acme", "k", "v"), 1):
    verdict(True, "every pod is ready, and a commit is saved")
failures = sum(len(it.exits) for it in trial.kubelet.current("prod-grow-2"))
verdict(
    False, f"every pod is ready, but 60 s later there is no pool. Its job failed {failures} times"
)
