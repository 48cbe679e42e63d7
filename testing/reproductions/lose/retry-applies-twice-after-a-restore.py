"""A retried commit should apply once, also through a restore. Once its identity is forgotten it
should end as unknown: never refused, and never run again.

The identity has `since`, as cli.md advises for very many client names. A restore goes back
before that seq. The commit is retried and saved. Then 33,000 other names pass, and it is retried
before and after a restart of the node. With `control` the restore goes back only to that seq.
"""

import sys

from rig import TMP, call, lines, parse, put, run, serve, stop, verdict

store, place, restored = TMP / "store", TMP / "place", TMP / "restored"


def filler(count):
    return lines({"ops": [put(2, "filler", "v")]} for _ in range(count))


run("apply", "--dir", store, "--shards", 8, stdin=filler(1))
run("backup", "--dir", store, "--to", place)
since = run("apply", "--dir", store, stdin=filler(10_000))[-1]["seq"]
if "control" in sys.argv:
    run("backup", "--dir", store, "--to", place)
payment = lines(
    [
        {
            "id": {"client": "ann", "n": 1, "since": since},
            "ops": [{"op": "add", "shard": 1, "key": "paid", "by": 1}],
        }
    ]
)
run("apply", "--dir", store, stdin=payment)


def retry() -> str:
    answer = parse(call("apply", "--addr", addr, "--timeout", "3s", stdin=payment).stdout)[0]
    return answer.get("error") or f"seq {answer['seq']}"


head = run("restore", "--from", place, "--dir", restored)[0]["seq"]
node, addr = serve(restored)
outcomes = [retry()]
for _ in range(33):
    others = (
        {
            "id": {"client": f"user-{head}-{n}", "n": 1, "since": head},
            "ops": [put(2, "filler", "v")],
        }
        for n in range(1000)
    )
    head = run("apply", "--addr", addr, stdin=lines(others))[-1]["seq"]
outcomes.append(retry())
stop(node)
node, addr = serve(restored)
outcomes.append(retry())

paid = run("get", "--addr", addr, "--shard", 1, "paid")[0]["value"]
verdict(
    paid is None or (paid == "1" and "refused" not in outcomes),
    f"three retries gave {outcomes}, and the counter is {paid}",
)
