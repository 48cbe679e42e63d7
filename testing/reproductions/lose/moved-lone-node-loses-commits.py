"""Moving a lone node as the manual says should lose no saved commit, unless `--accept-data-loss` is
given.

The directory is copied without `member`, a client goes on writing, and `add-partition --recreate`
is run. That sees the old node, does not say that the copy is behind, and says to stop the node
first. After that it succeeds. The control stops the node before the copy, which the manual does not
ask for.
"""

import sys
import time

from rig import TMP, call, free_addrs, lines, put, run, spawn, stop, system, verdict

control = sys.argv[1:] == ["control"]
first, old, new = free_addrs(3)
spawn("serve", "--cluster", "c", "--dir", TMP / "first", "--listen", first)
node = spawn("serve", "--cluster", "c", "--dir", TMP / "old", "--listen", old)
(TMP / "topology.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{first}", "{old}"]\n'
    f'[[partition]]\nnodes = ["{first}"]\n[[partition]]\nnodes = ["{old}"]\n'
)
run("cluster", "init", TMP / "topology.toml")
target = ["--addr", first, "--partition", 1]


def write(name: str) -> int:
    return len(
        run(
            "apply",
            *target,
            stdin=lines({"ops": [put(n % 8, f"{name}/{n}", "v")]} for n in range(100)),
        )
    )


def copy() -> None:
    system("cp", "-a", TMP / "old", TMP / "new")
    (TMP / "new" / "member").unlink()


saved = write("before")
time.sleep(4)
if not control:
    copy()
saved += write("meanwhile")
if control:
    stop(node)
    copy()
spawn("serve", "--cluster", "c", "--dir", TMP / "new", "--listen", new)
recreate = ["cluster", "add-partition", "--recreate", 1, f"z={new}", "--addr", first]
done = call(*recreate)
advice = done.stderr.strip()
if done.returncode and "Stop its nodes first" in advice and "seq" not in advice:
    stop(node)
    done = call(*recreate)
if done.returncode:
    verdict(not control, f"the move was refused: {done.stderr}")
kept = len(run("dump", *target)) - 1
verdict(
    kept == saved,
    f"the move exited 0 with no override, and {kept} of {saved} saved keys are left. Its first try said: {advice or 'nothing'}",
)
