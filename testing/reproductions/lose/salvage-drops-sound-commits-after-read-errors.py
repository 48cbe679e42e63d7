"""P269, P73: a read error that passes must not make `salvage` drop sound commits. It may refuse."""

import shutil
import sys

from rig import TMP, call, kill, lines, need, put, run, serve, verdict

node, addr = serve(TMP / "s", "--shards", 2)
for n in range(20):
    run("apply", "--addr", addr, stdin=lines([{"ops": [put(0, f"k{n}", "saved")]}]))
kill(node)
lost, hit = [], 0
for when in ("1", "2", "3", "4", "5", "2+", "3+", "4+", "5+", "6+"):
    store, trace = TMP / f"c{when}", TMP / "trace"
    shutil.copytree(TMP / "s", store)
    wrap = ["strace", "-f", "-o", trace, "-e", "trace=pread64"]
    for path in store.rglob("*.commits"):
        wrap += ["-P", path]
    if "control" not in sys.argv:
        wrap += ["-e", f"inject=pread64:error=EIO:when={when}"]
    done = call("salvage", "--dir", store, "--accept-data-loss", wrap=wrap)
    hit += "INJECTED" in trace.read_text()
    node, addr = serve(store)
    kept = str(run("dump", "--addr", addr)).count("'saved'")
    kill(node)
    print(when, done.returncode, kept, (done.stdout + done.stderr)[-230:].strip(), flush=True)
    if kept < 20:
        lost.append((when, kept))
    shutil.rmtree(store)
need(hit or "control" in sys.argv, "no read failed")
verdict(not lost, f"(failed reads, commits kept of 20): {lost}")
