"""A group's read that another copy answers gives just what a sound leader gave (1167).

One node is down, and each of the others has lost another group's table. Random gets and scans, with
awkward names, bounds and cursors, are compared with their earlier answers. With `control` none is lost.
"""

import random
import sys

from pools import Pool

from rig import call, lines, need, parse, run, verdict

rng, pool = random.Random(1), Pool(replicas=3).form()
groups = [pool.group_in(0, stem) for stem in ("Z/!*é", "/" * 60)]
lanes = ["", "0", "Z", "a/b", "/", "!", "Z2f", "é*", "/" * 60]


def word() -> str:
    return "".join(rng.choices("/0aZ!\0~é", k=rng.randrange(4)))


def read() -> dict:
    if rng.random() < 0.3:
        return {"get": {"lane": rng.choice(lanes), "key": word()}}
    fields = rng.choice([[], ["prefix"], ["start"], ["end"], ["start", "end"]])
    scan = {it: word() for it in fields + ["cursor"] * (rng.random() < 0.3)}
    scan |= {"lane": rng.choice(lanes), "reverse": rng.random() < 0.5, "limit": rng.randrange(5)}
    return {"scan": scan}


def answers() -> list:
    found = parse(call("apply", *pool.at, stdin=asked).stdout)
    return [it.get("results", it) for it in found]


for group in groups:
    pool.move(group, 1)
    for lane in lanes:
        ops = [
            {"op": "put", "lane": lane, "key": key, "value": rng.randbytes(50).hex()}
            for key in sorted({word() for _ in range(300)})
        ]
        run("apply", *pool.at, stdin=lines([{"group": group, "ops": ops}]))
asked = lines(
    {"group": rng.choice(groups), "reads": [read() for _ in range(rng.randrange(1, 12))]}
    for _ in range(1500)
)
before = answers()
run("compact", *pool.at, "--partition", 1)  # No cache has the new tables.
need(sum(isinstance(it, list) for it in before) > 1000, f"reads fail: {before[:2]}")
nodes = run("status", *pool.at, "--partition", 1)[0]["nodes"]
away = next(pool.addrs.index(it["addr"]) for it in nodes if it["role"] == "follower")
pool.kill(away)
for rank, node in enumerate(it for it in pool.nodes(1) if it != away and "control" not in sys.argv):
    table = sorted((pool.dirs[node] / "tables").iterdir(), key=lambda it: -it.stat().st_size)[rank]
    with table.open("r+b") as file:
        file.write(b"\xa5" * (table.stat().st_size // 2))
after = answers() + answers()
status = call("cluster", "status", *pool.at).stdout
need("control" in sys.argv or "is damaged" in status, "no read met the damage")
odd = [new for old, new in zip(before * 2, after, strict=True) if old != new]
verdict(not odd, f"{len(odd)} of {len(after)} answers differ {odd[:1]}")
