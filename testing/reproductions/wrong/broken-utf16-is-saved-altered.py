"""A line that is not valid text should be invalid, as it is in UTF-8. In UTF-16, which `apply`
reads if a byte order mark says so, half of a surrogate pair (a name that was cut inside an emoji)
should not become U+FFFD, so that two keys become one.

With `control` the same lines are given as UTF-8.
"""

import json
import subprocess
import sys

from rig import BIN, TMP, parse, put, run, serve, verdict

_, addr = serve(TMP / "store", "--shards", 8)
text = "\ufeff" + "".join(
    json.dumps({"ops": [put(0, key, value)]}, ensure_ascii=False) + "\n"
    for key, value in [("u/\ud83d", "first"), ("u/\ud83e", "second")]
)
done = subprocess.run(
    [BIN, "apply", "--addr", addr],
    capture_output=True,
    input=text.encode("utf-8" if sys.argv[1:] == ["control"] else "utf-16-le", "surrogatepass"),
)
receipts = sum("seq" in result for result in parse(done.stdout.decode()))
entries = run("dump", "--addr", addr)[1:]
verdict(
    receipts == len(entries),
    f"apply exited {done.returncode} with {receipts} receipts for two keys, and the store has {entries!a}",
)
