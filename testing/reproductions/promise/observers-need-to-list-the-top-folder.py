"""Another user may read every file and folder in a store, and may pass through its top folder but not
list it (mode 711). Observers should work, as they do in 0.2.0. `control` uses 755. Needs root.
"""

import sys

from rig import TMP, call, run, serve, system, verdict

store = TMP / "s"
node, addr = serve(store, "--shards", 4)
run("put", "--addr", addr, "--shard", 1, "a", "b")
system("chmod", "-R", "a+rX", store)
store.chmod(0o755 if "control" in sys.argv else 0o711)
nobody = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
tools = (["observe"], ["dump"], ["verify"], ["watch", "--from", 0, "--no-follow"])
errors = {tool[0]: call(*tool, "--dir", store, wrap=nobody) for tool in tools}
failed = {name: done.stderr for name, done in errors.items() if done.returncode}
verdict(not failed, f"{list(failed)} failed {list(failed.values())[:1]}")
