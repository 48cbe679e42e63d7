"""One client's requests: few enough keys that clients collide, and every kind of operation."""

from collections import deque
from random import Random

from record import CHAT, IMPOSTOR, TAGS, Call, Json


class Workload:
    def __init__(self, name: str, seed: str, shards: int, identities: bool) -> None:
        self.name = name
        self.random = Random(f"{seed}/{name}")
        self.shards = shards
        self.identities = identities
        self.number = 0
        self.seq = 0
        self.known: deque[Json] = deque(maxlen=8)
        self.saved: deque[Call] = deque(maxlen=4)

    def next(self) -> tuple[str, Json]:
        """A tag, which is empty unless the request would change something, and the request."""
        draw = self.random.random()
        if draw < 0.04 and self.saved and self.identities:
            again = self.random.choice(self.saved)
            return again.tag, again.request
        if draw < 0.05 and self.saved and self.identities:
            return self.impostor(self.random.choice(self.saved))
        if draw < 0.76:
            return self.commit()
        if draw < 0.78:
            return "", {"ops": []}
        if draw < 0.80:
            absent = {"op": "delete", "shard": self.shard(), "key": "never"}
            return "", {"ops": [absent], "skip_unchanged": True}
        if draw < 0.90:
            return "", self.read()
        return "", {"reads": [self.read() for _ in range(self.random.randint(2, 6))]}

    def learn(self, call: Call) -> None:
        """Remembers versions and values, so that some conditions hold."""
        self.seq = max(self.seq, call.result.get("seq", 0))
        if "get" in call.request and "version" in call.result:
            field = self.random.choice(["version", "value"])
            self.known.append({**call.request["get"], field: call.result[field]})
        elif call.tag and call.outcome == "ok":
            self.saved.append(call)

    def shard(self) -> int:
        """Half the traffic meets in four shards, and the last shard is never written."""
        return self.random.randrange(4 if self.random.random() < 0.5 else self.shards - 1)

    def key(self) -> str:
        return f"k/{self.random.randrange(self.random.choice([4, 200])):03}"

    def commit(self) -> tuple[str, Json]:
        self.number += 1
        tag = f"{self.name}#{self.number}"
        ops = [self.op() for _ in range(self.random.randint(1, 5))]
        if self.random.random() < 0.2:
            ops.append(self.chat())
        mark = {"op": "append", "shard": self.shard(), "prefix": TAGS, "value": tag}
        ops.insert(self.random.randint(0, len(ops)), mark)
        commit: Json = {"ops": ops}
        if self.identities:
            commit["id"] = {"client": self.name, "n": self.number}
        if self.random.random() < 0.25:
            commit["if"] = [self.condition() for _ in range(self.random.randint(1, 2))]
        if self.random.random() < 0.1:
            commit["skip_unchanged"] = True
        return tag, commit

    def impostor(self, saved: Call) -> tuple[str, Json]:
        """Differs from the saved commit in its tag alone."""
        tag = IMPOSTOR + saved.tag
        ops = [
            op | {"value": tag} if op.get("prefix") == TAGS else op for op in saved.request["ops"]
        ]
        return tag, saved.request | {"ops": ops}

    def chat(self) -> Json:
        """An append, or a change of the numbers that it has to go after."""
        draw, shard = self.random.random(), self.random.randrange(4)
        key = f"{CHAT}{max(0, self.seq + self.random.randrange(-100, 1000)):020}"
        if draw < 0.7:
            return {"op": "append", "shard": shard, "prefix": CHAT, "value": self.name}
        if draw < 0.95:
            return {"op": "put", "shard": shard, "key": key, "value": "copied"}
        return {"op": "delete_range", "shard": shard, "start": key, "end": f"{CHAT}~"}

    def condition(self) -> Json:
        if self.known and self.random.random() < 0.7:
            return self.random.choice(self.known)
        return {"shard": self.shard(), "key": self.key(), "absent": True}

    def op(self) -> Json:
        draw, shard = self.random.random(), self.shard()
        if draw < 0.6:
            size = self.random.choices([0, 8, 200, 2_000, 20_000], [10, 40, 40, 10, 0.5])[0]
            value = self.random.randbytes(size).hex()
            return {"op": "put", "shard": shard, "key": self.key(), "value": value}
        if draw < 0.85:
            by = self.random.choice([-7, -1, 1, 2, 1000])
            return {"op": "add", "shard": shard, "key": f"n/{self.random.randrange(2)}", "by": by}
        if draw < 0.98:
            return {"op": "delete", "shard": shard, "key": self.key()}
        start, end = sorted([self.key(), self.key()])
        op = {"op": "delete_range", "shard": shard, "start": start, "end": end + "~"}
        if self.random.random() < 0.7:
            op["before_seq"] = max(1, self.seq - self.random.randrange(500))
        return op

    def read(self) -> Json:
        draw, shard = self.random.random(), self.shard()
        if draw < 0.55:
            return {"get": {"shard": shard, "key": self.key() if draw < 0.35 else "n/0"}}
        start, end = self.key(), "o"
        if draw < 0.75:
            start, end = (f"{TAGS}{max(0, self.seq + by):020}" for by in (-300, 300))
        reverse, limit = self.random.random() < 0.5, self.random.randint(1, 12)
        scan = {"shard": shard, "start": start, "end": end, "reverse": reverse, "limit": limit}
        return {"scan": scan}


class Reader(Workload):
    """Only reads, so that no commit of its own brings it up to date."""

    def next(self) -> tuple[str, Json]:
        if self.random.random() < 0.6:
            return "", self.read()
        return "", {"reads": [self.read() for _ in range(self.random.randint(1, 3))]}
