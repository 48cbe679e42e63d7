"""The groups, their requests, and a model of what each commit does."""

import hashlib
from collections import defaultdict

# Commits append their tags to this lane, so a group's final contents give their order.
ORDER = "order"
# Only this lane has keys that expire, so the model of the others needs no clock.
BRIEF = "brief"
LANES = ("", "a", "a0", "c/9")
GROUPS = [f"g{n}{('', '/*', ' é')[n % 3]}" for n in range(48)]
RECEIVERS, RULED, ERASED = GROUPS[:8], GROUPS[1::2], GROUPS[-3:]
# What the limited certificate names. A third group's name begins with the first's.
WRITABLE, READABLE, FOREIGN = GROUPS[3], GROUPS[4], GROUPS[30]
# This one only moves, until it is erased and purged.
SECRET = "secret"
POOL_RULE, OWN_RULE = ("t/", 4), ("u/", 7)


def lifetime(group, key):
    rules = [POOL_RULE, OWN_RULE] if group in RULED else [POOL_RULE]
    return next((age for prefix, age in rules if key.startswith(prefix)), float("inf"))


def covered(positions):
    return [
        group
        for group in GROUPS
        for first, last in positions
        if first <= hashlib.sha256(group.encode()).hexdigest()[:12] <= last
    ]


def op(kind, lane, **fields):
    return {"op": kind, "lane": lane, **fields}


def marks(tag):
    return [op("append", ORDER, prefix="", value=tag), op("add", "", key="count", by=1)]


def commit(rng, group, tag):
    ops, key = marks(tag), f"k/{rng.randrange(20):02}"
    for lane in rng.sample(LANES, rng.randint(1, 3)):
        kinds = [
            op("put", lane, key=key, value=rng.choice(("x", tag, tag + rng.randbytes(400).hex()))),
            op("append", lane, prefix="m/", value=tag),
            op("add", lane, key="n", by=rng.randint(-5, 5)),
            op("delete", lane, key=key),
            op("delete_range", lane, start="k/05", end="k/12"),
        ]
        ops += rng.choices(kinds, (4, 4, 2, 1, 0.3))
    if rng.random() < 0.1:
        ops.append(op("put", BRIEF, key=rng.choice((POOL_RULE, OWN_RULE))[0] + tag, value=""))
    request = {"group": group, "ops": ops}
    if rng.random() < 0.15:
        request["if"] = [{"lane": "a", "key": key} | rng.choice(({"absent": True}, {"value": "x"}))]
    if rng.random() < 0.1:
        request["send"] = [
            {"group": to, "ops": marks(f"{tag}>{to}")} for to in rng.sample(RECEIVERS, 2)
        ]
    return request


def read(rng, group):
    def scan(lane, prefix, limit):
        is_reverse = rng.random() < 0.7
        return {"scan": {"lane": lane, "prefix": prefix, "reverse": is_reverse, "limit": limit}}

    count = {"get": {"lane": "", "key": "count"}}
    key = {"get": {"lane": rng.choice(LANES), "key": f"k/{rng.randrange(20):02}"}}
    page = scan(rng.choice(LANES), rng.choice(("k/", "m/", "")), rng.choice((3, 30)))
    kinds = [count, key, page, {"reads": [count, key, page]}, scan(BRIEF, "", 10_000)]
    return {"group": group} | rng.choices(kinds, (4, 2, 3, 2, 0.3))[0]


class State:
    """One group's lanes. Each maps a key to its value and version."""

    def __init__(self):
        self.lanes = defaultdict(dict)

    def allows(self, request):
        return all(
            self.lanes[it["lane"]].get(it["key"], (None,))[0] == it.get("value")
            for it in request.get("if", ())
        )

    def apply(self, ops, seq):
        """Gives the operations as a feed must show them."""
        shown = []
        for it in ops:
            lane = self.lanes[it["lane"]]
            if it["op"] == "append":
                it = op("put", it["lane"], key=f"{it['prefix']}{seq:020}", value=it["value"])
            elif it["op"] == "add":
                total = int(lane.get(it["key"], (0,))[0]) + it["by"]
                it = op("put", it["lane"], key=it["key"], value=str(total))
            if it["lane"] is None:
                self.lanes.clear()
            elif it["op"] == "put":
                lane[it["key"]] = it["value"], seq
            elif it["op"] == "delete":
                lane.pop(it["key"], None)
            else:
                for key in [key for key in lane if it["start"] <= key < it["end"]]:
                    del lane[key]
            shown.append(it)
        return shown

    def answer(self, request):
        """In the form of `found`."""
        if "reads" in request:
            return [self.answer(it)[0] for it in request["reads"]]
        if it := request.get("get"):
            value = self.lanes[it["lane"]].get(it["key"])
            return [[(None, *value)] if value else []]
        it = request["scan"]
        lane = self.lanes[it["lane"]]
        keys = sorted((key for key in lane if key.startswith(it["prefix"])), reverse=it["reverse"])
        return [[(key, *lane[key]) for key in keys[: it["limit"]]]]

    def lasting(self):
        """Each lane, key, value and version that no rule expires."""
        return sorted(
            (name, key, *it)
            for name, lane in self.lanes.items()
            if name != BRIEF
            for key, it in lane.items()
        )


def found(result):
    """For each read of a request, the keys, values and versions that it gave."""
    return [
        [
            (it.get("key"), it["value"], it["version"])
            for it in part.get("entries", [part])
            if it["value"] is not None
        ]
        for part in result.get("results", [result])
    ]
