"""With `--history 4s`, a commit should leave history soon after 5 s "however little is written",
also after a crash.

Values are saved and deleted, and other commits fill later segments. The node is killed, started
again and left alone for 25 s. The segment with the last commit may have to stay, but not the ones
before it. After a clean stop they do go.
"""

from rig import TMP, kill, lines, need, put, run, serve, verdict, within

store = TMP / "store"


def holders():
    try:
        return sum(b"secret-" in it.read_bytes() for it in (store / "commits").glob("*.commits"))
    except FileNotFoundError:  # The node has removed one since it was listed.
        return holders()


node, addr = serve(store, "--shards", 8, "--history", "4s")
for number in range(12):
    run(
        "apply",
        "--addr",
        addr,
        stdin=lines([{"ops": [put(1, "k", f"secret-{number}" + "v" * 900_000)]}]),
    )
run("delete", "--addr", addr, "--shard", 1, "k")
for number in range(60):
    run("apply", "--addr", addr, stdin=lines([{"ops": [put(2, "other", "v" * 900_000)]}]))
kill(node)
before = holders()
need(before, "history had expired before the crash")
node, addr = serve(store, "--history", "4s")
verdict(
    within(25, lambda: holders() == 0, 1),
    f"{before} segments held the deleted values at the crash, and {holders()} still do after the wait",
)
