"""A scan should return every saved key in its range, also one that was put among deleted keys while
a slow read was under way.
"""

import select
import subprocess
import time

from rig import TMP, Json, lines, need, next_line, put, run, serve, spawn, verdict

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


def attempt(shard: int) -> tuple[list[str], list[str]] | None:
    """What a scan should give and what it gives, or None if the slow read did not span the other steps."""

    def key(queue, n):
        return f"{queue}/{n:04}"

    def puts(queue, numbers):
        return [put(shard, key(queue, n), "v") for n in numbers]

    def deletes(queue, numbers):
        return [{"op": "delete", "shard": shard, "key": key(queue, n)} for n in numbers]

    def head(queue, start=0):
        return {
            "scan": {"shard": shard, "start": key(queue, start), "end": queue + "0", "limit": 3}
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

    # Two queues, whose first entries have been consumed.
    ask({"ops": puts("q", range(200)) + puts("r", range(200))})
    began = ask({"ops": deletes("q", range(100)) + deletes("r", range(100))})["seq"]
    ask(head("q"))
    ask({"get": {"shard": shard, "key": "warm-up"}}, slow)
    send(slow, {"reads": [{"scan": {"shard": ballast}}, head("q"), head("r")]})
    time.sleep(0.03)

    # Meanwhile two entries go back into the queue, and a consumer takes forty more.
    ask({"ops": puts("q", [10])})
    ask({"ops": deletes("q", range(100, 140))})
    ask(head("q", 11))
    ask({"ops": puts("q", [90])})
    ask({"get": {"shard": shard, "key": key("q", 90)}})
    was_pending = not select.select([slow.stdout], [], [], 0)[0]
    if next_line(slow).get("seq") != began or not was_pending:
        return None
    need(
        ask({"get": {"shard": shard, "key": key("q", 10)}})["value"],
        "the key that was put back is gone",
    )
    return [key("q", n) for n in (10, 90, 140)], [
        entry["key"] for entry in ask(head("q"))["entries"]
    ]


spanned = 0
for shard in range(12):
    if found := attempt(shard):
        spanned += 1
        if found[0] != found[1] or spanned == 4:
            verdict(
                found[0] == found[1],
                f"get finds {found[0][0]}; a scan should give {found[0]}, and gives {found[1]}",
            )
need(spanned, "the slow read never spanned the other steps")
verdict(True, "every scan gave every key")
