"""An `append` should replace no key (guarantees.md), also after a slow read of a conversation
that was moved from an older store.

The cause is that of wrong/scan-skips-live-key: `append` finds the highest number with the same walk
as a scan.
"""

import select
import subprocess
import time

from rig import TMP, Json, lines, need, next_line, put, run, serve, spawn, verdict

MOVED = 1_000_000  # the older store's numbers are above this one's `seq`
node, addr = serve(TMP / "store", "--shards", 64)
quick, slow = (
    spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for _ in range(2)
)


def send(client: subprocess.Popen[bytes], request: Json) -> None:
    client.stdin.write(lines([request]).encode())
    client.stdin.flush()


def ask(request: Json, client: subprocess.Popen[bytes] = quick) -> Json:
    send(client, request)
    answer = next_line(client)
    need(answer and "error" not in answer, f"a request failed: {answer}")
    return answer


def attempt(shard: int) -> str | None:
    """The value of a saved message after an append, or None if the slow read did not span the other steps."""

    def key(chat, n):
        return f"{chat}/{MOVED + n:020}"

    def puts(chat, numbers):
        return [put(shard, key(chat, n), "saved") for n in numbers]

    def deletes(chat, numbers):
        return [{"op": "delete", "shard": shard, "key": key(chat, n)} for n in numbers]

    def latest(chat, below=200):
        return {
            "scan": {
                "shard": shard,
                "start": chat + "/",
                "end": key(chat, below),
                "reverse": True,
                "limit": 3,
            }
        }

    # Another shard has many deleted keys that no scan has passed yet. They only make a read slow.
    ballast = shard + 32
    fill = [{"ops": [put(ballast, f"{n:03}/{m:05}", "") for m in range(50_000)]} for n in range(12)]
    run(
        "apply",
        "--addr",
        addr,
        stdin=lines(
            [*fill, {"ops": [{"op": "delete_range", "shard": ballast, "start": "", "end": None}]}]
        ),
    )

    # Two conversations, whose latest messages have been deleted.
    ask({"ops": puts("a", range(200)) + puts("b", range(200))})
    began = ask({"ops": deletes("a", range(100, 200)) + deletes("b", range(100, 200))})["seq"]
    ask(latest("a"))
    ask({"get": {"shard": shard, "key": "warm-up"}}, slow)
    send(slow, {"reads": [{"scan": {"shard": ballast}}, latest("a"), latest("b")]})
    time.sleep(0.03)

    # Meanwhile two messages are put back, and forty more are deleted.
    ask({"ops": puts("a", [189])})
    ask({"ops": deletes("a", range(60, 100))})
    ask(latest("a", 189))
    ask({"ops": puts("a", [188])})
    ask({"get": {"shard": shard, "key": key("a", 188)}})
    was_pending = not select.select([slow.stdout], [], [], 0)[0]
    if next_line(slow).get("seq") != began or not was_pending:
        return None

    def value():
        return ask({"get": {"shard": shard, "key": key("a", 189)}})["value"]

    need(value() == "saved", "the message that was put back is not there")
    ask({"ops": [{"op": "append", "shard": shard, "prefix": "a/", "value": "appended"}]})
    return value()


spanned = 0
for shard in range(12):
    if found := attempt(shard):
        spanned += 1
        if found != "saved" or spanned == 4:
            verdict(
                found == "saved",
                f"a key that had the value 'saved' has {found!r} after an append under its prefix",
            )
need(spanned, "the slow read never spanned the other steps")
verdict(True, "no append replaced a key")
