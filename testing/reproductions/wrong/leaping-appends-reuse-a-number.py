"""Appends that leap past forgotten counts survive crashes and moves, and reuse no number (1095).

Callers import 200 prefixes, delete one, and append to it. A feed and the last contents must have each
append once. With `control` no node is killed, and no group moves.
"""

import itertools
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Caller, Pool

from rig import call, need, run, verdict

pool = Pool(replicas=1 if "lone" in sys.argv else 3).form()
groups, faults, until = [pool.group_in(n % 2, f"g{n}x") for n in range(4)], [], time.time() + 30


def work(group: str) -> dict[str, int]:
    def commit(*ops: dict, **more: object) -> dict:
        answer = caller.ask({"group": group, "ops": ops, **more})
        need("seq" in answer, f"a commit failed: {answer}")
        return answer

    caller, saved, seq = Caller(*pool.at, "--timeout", "90s"), {}, 0
    for turn in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
        count, own = seq + random.choice([3, 10, 1000, 100_000]), f"m{turn}/"
        prefixes = [own, *(f"o{n}/" for n in range(200))]
        commit(*({"op": "put", "key": f"{it}{count:020}", "value": ""} for it in prefixes))
        commit(*({"op": "delete", "key": f"{it}{count:020}"} for it in prefixes))
        answer = commit({"op": "append", "prefix": own, "value": "v"})
        seq, (key,) = answer["seq"], answer["appended"]
        saved[key] = seq
        if int(key[-20:]) <= count:
            faults.append(f"{key} follows {count}")
    return saved


with ThreadPoolExecutor(4) as threads:
    results = threads.map(work, groups)
    while time.time() < until and "control" not in sys.argv:
        time.sleep(1)
        pool.move(random.choice(groups), random.randrange(2))
        nodes = pool.nodes(random.randrange(2))
        victims = random.sample(nodes, random.choice([1, len(nodes)]))
        pool.kill(*victims)
        pool.start(*victims)
    results = list(results)
for group, saved in zip(groups, results, strict=True):
    entries = run("apply", *pool.at, "--group", group, stdin='{"scan":{}}\n')[0]["entries"]
    if {it["key"]: it["version"] for it in entries} != saved:
        faults.append(f"{group} has {len(entries)} keys, and had {len(saved)} receipts")
pool.kill()
faults += [it.stderr for it in (call("verify", "--dir", at) for at in pool.dirs) if it.returncode]
verdict(not faults, f"{sum(map(len, results))} appends, {len(faults)} faults {faults[:3]}")
