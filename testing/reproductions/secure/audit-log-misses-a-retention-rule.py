"""The audit log should name who changes a retention rule. With `control` the request is a compaction."""

import sys

from rig import TMP, run, serve, verdict, within

_, addr = serve(TMP / "s", "--shards", 4)
if "control" in sys.argv:
    run("compact", "--addr", addr)
else:
    run("retention", "set", "--addr", addr, "--keys", "*", "--after", "1s")
is_logged = within(3, lambda: "audit" in (TMP / "serve.log").read_text())
verdict(is_logged, f"the request is in the audit log: {is_logged}")
