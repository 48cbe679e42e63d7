"""A backup should work in a folder that has no hard links, as on exFAT. strace gives each link
exFAT's answer.
"""

import os

from rig import TMP, call, need, run, verdict

run("put", "--dir", TMP / "store", "--create", "--shards", 8, "--shard", 1, "k", "v")
strace = ["strace", "-f", "-o", os.devnull, "-e", "trace=linkat", "-e", "inject=linkat:error=EPERM"]
done = call("backup", "--dir", TMP / "store", "--to", TMP / "place", wrap=strace)
need("strace:" not in done.stderr, done.stderr)
restored = call("restore", "--from", TMP / "place", "--dir", TMP / "restored")
verdict(done.returncode == restored.returncode == 0, f"exit {done.returncode}. {done.stderr}")
