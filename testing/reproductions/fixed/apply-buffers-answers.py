"""`apply` should stay within 512 MiB when its answers are large and its reader is slow."""

import subprocess
import time

from rig import TMP, lines, peak_mib, put, run, serve, spawn, verdict

node, addr = serve(TMP / "store")
run("apply", "--addr", addr, stdin=lines([{"ops": [put(1, "k", "v" * (1 << 20))]}]))
(TMP / "gets").write_text(lines([{"get": {"shard": 1, "key": "k"}}] * 2000))
with (TMP / "gets").open() as gets:
    client = spawn("apply", "--addr", addr, stdin=gets, stdout=subprocess.PIPE)  # never read
time.sleep(10)
peak = peak_mib(client)
verdict(
    peak <= 512, f"apply takes {peak} MiB for 2000 gets of a 1 MiB value, against a limit of 512"
)
