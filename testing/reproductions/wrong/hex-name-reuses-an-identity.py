"""Another commit under a used identity is invalid, and a retry gets the first answer, whatever the name of the client looks like.

The store takes 24 hex digits with a `since`, such as an ObjectId, for a name that its own clients made. The control ends in a letter that is no hex digit.
"""

from rig import TMP, call, lines, need, parse, put, serve, verdict


def answers(name):
    _, addr = serve(TMP / name, "--shards", 4)

    def send(request):
        return parse(call("apply", "--addr", addr, stdin=lines([request])).stdout)[0]

    def check(key):
        return {
            "id": {"client": name, "n": 1, "since": 0},
            "if": [{"shard": 1, "key": key, "absent": True}],
            "ops": [],
        }

    first, other = send(check("k")), send(check("another"))
    send({"ops": [put(1, "unrelated", "v")]})
    retry = send(check("k"))
    return retry == first and other.get("error") == "invalid", [
        it.get("error", "a receipt") for it in (first, other, retry)
    ]


need(answers("507f1f77bcf86cd79943901x")[0], "the control failed")
right, said = answers("507f1f77bcf86cd799439011")
verdict(
    right,
    f"the first commit gets {said[0]}, another {said[1]}, and the retry of the first {said[2]}",
)
