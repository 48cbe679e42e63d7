"""`verify` should name each segment of retained history that is missing or damaged, and exit 1.

The store is closed cleanly, and no history has expired. In one copy a segment in the middle is
missing. In another, two segments have each lost a block. With `control` only one segment has lost a
block.
"""

import sys
import time
from pathlib import Path

from rig import TMP, call, lines, need, parse, put, run, serve, stop, system, verdict

control = sys.argv[1:] == ["control"]
store = TMP / "store"
node, addr = serve(store, "--shards", 8)
for _ in range(12):
    run(
        "apply",
        "--addr",
        addr,
        "--in-flight",
        1,
        stdin=lines({"ops": [put(n % 8, f"k{n}", "v" * 2000)]} for n in range(150)),
    )
    time.sleep(0.8)
stop(node)
segments = sorted(f"commits/{path.name}" for path in (store / "commits").iterdir())
need(len(segments) >= 7 and segments[0].startswith("commits/0000000001"), "too few segments")
need(call("verify", "--dir", store).returncode == 0, "the store is not sound")


def blank(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(64 << 10)
        file.write(bytes(4096))


figures, holds = [], True
cases = (
    [("blanked", blank, segments[:1])]
    if control
    else [("removed", Path.unlink, segments[2:3]), ("blanked", blank, segments[:2])]
)
for name, harm, files in cases:
    copy = TMP / name
    system("cp", "-a", store, copy)
    for file in files:
        harm(copy / file)
    done = call("verify", "--dir", copy)
    named = [line["file"][:18] for line in parse(done.stdout) if "file" in line]
    holds &= done.returncode == 1 and all(file[:18] in named for file in files)
    figures.append(f"{len(files)} {name}: exit {done.returncode}, {len(named)} named")
    if name == "removed":
        feed = call("watch", "--dir", copy, "--from", 0, "--no-follow").stderr[:50]
        node, _ = serve(copy)
        time.sleep(3)
        stop(node)
        figures.append(
            f"a feed says {feed!r}, and a restart then deleted {sum(not (copy / it).exists() for it in segments[:2])} older segments"
        )
verdict(holds, "; ".join(figures))
