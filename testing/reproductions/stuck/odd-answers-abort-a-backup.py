"""No answer from S3 may abort the program, which in a node would stop it. Each seed bends some answers
to one command, which must then end with 0 or 1. An argument gives the number of seeds.
"""

import random
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

import bucket

from rig import TMP, call, lines, put, run, verdict

SEEDS = int(sys.argv[1]) if sys.argv[1:] else 240
HUGE = str(2**64 - 1).encode()
answer, bends = bucket.Request.answer, {}


def overstate(request, status, body, span, rng):
    request.send_response(status)
    request.send_header("Content-Length", str(2 ** rng.randrange(40, 63)))
    request.end_headers()
    for _ in range(3):
        request.wfile.write(body + b" ")
        time.sleep(0.01)
    request.close_connection = True
    return True


def end_early(request, status, body, span, rng):
    """The object, or only the answer."""
    first, cut = re.search(r"\d+|$", span)[0], body[: rng.randrange(1, 9)]
    if span and rng.random() < 0.5:
        span = f"bytes {first}-{int(first) + len(cut) - 1}/{int(first) + len(cut)}"
    return answer(request, status, cut, span)


def rewritten(pattern, text):
    return lambda request, status, body, span, rng: answer(
        request, status, re.sub(pattern, text, body), span
    )


def garble(request, status, body, span, rng):
    bent = bytes(rng.randrange(256) if rng.random() < 0.02 else it for it in body)
    return answer(request, status, bent, span)


def other_status(request, status, body, span, rng):
    return answer(request, rng.choice([200, 206, 301, 307, 400, 404, 409, 412, 416]), body, span)


BENDS = [
    overstate,
    end_early,
    garble,
    other_status,
    rewritten(rb"(?s).+", b""),
    rewritten(rb"(?<=<Size>)\d+", HUGE),
    rewritten(rb"(?<=<Size>)\d+", b"0"),
    rewritten(rb"(?<=/)\d{10}", HUGE),
    rewritten(rb"(?<=<Key>)[^<]*", b""),
    rewritten(rb"(?<=<Key>)[^<]*", b"elsewhere/key"),
    rewritten(
        rb"<Deleted>.*</Deleted>",
        b"<Error><Key>x</Key><Code>No</Code><Message>no</Message></Error>",
    ),
    rewritten(rb"(?<=<ListBucketResult>)", b"<NextContinuationToken>a</NextContinuationToken>"),
]


def bend_some(request, status, body=b"", span=""):
    seed = re.search(r"seed-(\d+)", unquote(request.path) + request.body[:200].decode("latin-1"))
    bend, rng, left = bends.get(int(seed[1]) if seed else None, (None, None, None))
    if left and rng.random() < 0.4:
        left.pop()
        return bend(request, status, body, span, rng)
    return answer(request, status, body, span)


def attack(seed):
    """What it said, if it was aborted."""
    place = f"s3://bucket/seed-{seed}"
    bucket.objects.update({f"seed-{seed}/{key}": body for key, body in sound.items()})
    bends[seed] = BENDS[seed % len(BENDS)], random.Random(seed), [None] * 6
    commands = [
        ("backup", "--dir", store, "--to", place),
        ("backup", "prune", "--from", place, "--keep", 1),
        ("backup", "check", "--from", place),
        ("restore", "--from", place, "--dir", TMP / f"restored-{seed}"),
    ]
    done = call(*commands[seed // len(BENDS) % len(commands)])
    return done.returncode not in (0, 1) and f"seed {seed}: {done.stderr[:200]}"


store = TMP / "store"
for n in range(4):
    ops = [put(shard, f"k{n}", "v" * 500) for shard in range(4)]
    run("apply", "--dir", store, "--shards", 4, stdin=lines([{"ops": ops}]))
    if n < 3:
        run("backup", "--dir", store, "--to", "s3://bucket/sound")
sound = {key.removeprefix("sound/"): body for key, body in bucket.objects.items()}
bucket.Request.answer = bend_some
with ThreadPoolExecutor(16) as pool:
    aborts = [it for it in pool.map(attack, range(SEEDS)) if it]
print(*aborts, sep="\n")
verdict(not aborts, f"{len(aborts)} of {SEEDS} commands were aborted: {aborts[:1]}")
