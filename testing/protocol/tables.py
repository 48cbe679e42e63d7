"""Reads beside commits in flight, on every copy, against a model at each answer's own `seq`.

usage: tables.py SEED SECONDS FIRST_PORT [lone|grow|pool] [calm] [forge]

Each caller is a process with a shard of its own. `grow` gives the node three copies under faults.
`pool` gives each caller a group, which moves back and forth between two lone nodes.
`forge` drops a put from the model now and then, so the run must fail.
"""

import base64
import bisect
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from wire import Node, commits, nodes, reads, stores

import rig

CALLERS = 2
IS_POOL = "pool" in sys.argv
OWNERS = [
    lambda n: b"c/%d/m/" % n,
    lambda n: b"u:%05d:" % n,
    lambda n: b"\x01" + (n * 2654435761 % 2**32).to_bytes(4, "big"),
    lambda n: b"w/%d/c/%d/m/" % (n % 7, n),
    lambda n: b"chat%dmsg" % n,
    lambda n: b"\xff" * (n % 5) + b"%d\x00" % n,
    lambda n: b"L" * 300 + b"/%d/" % n,
    lambda n: b"c/%d/m/" % (n // 4) + b"00000000000000000007/" * (n % 4),
    lambda n: b"%d/" % n,
    lambda n: b"c/%d/" % n,
    lambda n: n.to_bytes(2, "big"),
    lambda n: b"X" * (4000 - 1100 * IS_POOL if n % 9 == 8 else 20) + b"|%d|" % n,
]
IDS = [
    lambda n: b"%020d" % n,
    lambda n: b"%06d" % n,
    lambda n: b"%d" % n,
    lambda n: n.to_bytes(8, "big"),
    lambda n: b"%08x" % n,
    lambda n: b"2027-01-09T%02d:%02d:%02d" % (n // 3600, n // 60 % 60, n % 60),
    lambda n: b"%030d" % n,
    lambda n: b"%08d" % (n // 2) + [b"", b"/r", b".x", b"a"][n % 4],
]


def after(prefix):
    prefix = prefix.rstrip(b"\xff")
    return prefix[:-1] + bytes([prefix[-1] + 1]) if prefix else None


class Caller:
    def __init__(self, seed, shard, addrs):
        self.random = r = random.Random(seed * 100 + shard)
        self.shard, self.nodes, self.counts = shard, [Node(a) for a in addrs], Counter()
        self.keys, self.data, self.seq, self.number, self.clock = [], {}, 0, 0, 0
        self.name, self.roots = b"t%d" % shard, {}
        self.group, self.shard = ({"name": self.name}, 0) if IS_POOL else (None, shard)
        kinds = ["rise", "count", "count", "fall", "random", "append"]
        self.families = [
            (r.randrange(len(OWNERS)), r.randrange(len(IDS)), r.choice(kinds))
            for _ in range(r.choice([1, 1, 2, 4]))
        ]
        self.owners, self.size = r.choice([3, 30, 300, 3000]), r.choice([8, 100, 600, 3000])
        self.deletes, self.large = r.choice([0, 0.001, 0.004, 0.02]), r.choice([0, 0, 0.0005])
        self.edits, self.counted, self.asked = r.choice([0, 0.002, 0.05, 0.3]), Counter(), []
        self.gone, self.pool, self.dumps = [], ThreadPoolExecutor(8), []
        print(shard, self.families, self.owners, self.size, self.deletes, self.edits, flush=True)

    def owner(self):
        owner, ids, kind = self.random.choice(self.families)
        n = (int(self.owners * self.random.random() ** 3) + self.clock // 20000) % 65536
        return b"a" * (kind == "append") + OWNERS[owner](n), IDS[ids], kind

    def key(self):
        r = self.random
        if self.gone and r.random() < 0.2:
            return r.choice(self.gone)
        if self.keys and r.random() < 0.8:
            return r.choice(self.keys)
        prefix, ids, _ = self.owner()
        key = prefix + ids(r.randint(0, self.counted[prefix] + 2))
        return r.choice([key, key, key + b"\0", key[:-1], prefix, prefix + b"~", prefix + b"n"])

    def span(self):
        r, prefix = self.random, self.owner()[0]
        draw = r.random()
        if draw < 0.55:
            return prefix, after(prefix)
        if draw < 0.65:
            key = self.key()
            key = key[: r.randint(0, len(key))]
            return key, after(key)
        if draw < 0.75:
            return tuple(sorted([self.key(), self.key() + b"\0"]))
        low, high = self.bounds(prefix, after(prefix))
        key = self.keys[r.randrange(low, high)] if low < high else prefix + b"5"
        return r.choice([(prefix, key + b"\0"), (prefix, key), (key, after(prefix))])

    def bounds(self, start, end):
        high = len(self.keys) if end is None else bisect.bisect_left(self.keys, end)
        return bisect.bisect_left(self.keys, start), high

    def ops(self):
        r, ops, appended = self.random, [], set()
        for _ in range(r.choice([1, 5, 40, 200])):
            (prefix, ids, kind), draw = self.owner(), r.random()
            size = r.randint(0, self.size)
            if r.random() < self.large:
                size = int(2 ** r.uniform(14, 21)) if r.random() < 0.98 else 8 << 20
            value = r.randbytes(size) if self.clock % 3 else r.randbytes(1) * size
            self.clock += 1
            if draw < self.deletes:
                (start, end), how = self.span(), r.random()
                low, high = self.bounds(start, end)
                before = r.randint(1, self.seq + 3)
                if how < 0.4 or (high - low > len(self.keys) / 10 and r.random() < 0.97):
                    count = r.choice([1, 40, 150])
                    doomed = self.keys[low:high]
                    doomed = r.choice([doomed[:count], doomed[-count:]])
                    ops += [("delete", {"key": key}) for key in doomed]
                elif how < 0.44:
                    pattern = r.choice([b"c/*/m/", b"ac/*/m/", b"w/*/c/*/m/", b"c/1", b"w/3/"])
                    ops.append(("expire", {"pattern": pattern, "before_seq": before // 2 + 1}))
                elif end is None or start < end:
                    span = {"start": start, "end": end, "before_seq": r.choice([None, before])}
                    ops.append(("delete_range", span))
            elif draw < self.deletes + self.edits:
                if r.random() < 0.3:
                    ops.append(("add", {"key": prefix + b"unread", "by": r.randint(-3, 9)}))
                elif not (key := self.key()).endswith(b"unread") and (
                    key in self.data or key[:1] not in b"a"
                ):
                    ops.append(("put", {"key": key, "value": value}))
            elif kind != "append":
                self.counted[prefix] += 1 if r.random() < 0.999 else r.choice([50, 5000])
                n = {"rise": self.clock, "count": self.counted[prefix], "fall": 10**8 - self.clock}
                key = prefix + ids(n.get(kind) or r.randrange(10**6))
                ops.append(("put", {"key": key, "value": value}))
            elif prefix not in appended:
                appended.add(prefix)
                ops.append(("append", {"prefix": prefix, "value": value}))
        return ops or self.ops()

    def apply(self, ops, seq):
        for kind, op in ops:
            if kind in ("put", "add", "append"):
                key = op["prefix"] + b"%020d" % seq if kind == "append" else op["key"]
                value = op.get("value")
                if kind == "add":
                    value = b"%d" % (int(self.data.get(key, (0,))[0]) + op["by"])
                if "forge" in sys.argv and self.random.random() < 1e-4:
                    continue
                if key not in self.data:
                    bisect.insort(self.keys, key)
                self.data[key] = value, seq
                continue
            before, matches = op.get("before_seq") or 2**64, None
            if kind == "delete":
                low, high = self.bounds(op["key"], op["key"] + b"\0")
            elif kind == "expire":
                stem, before = op["pattern"].split(b"*")[0], min(before, seq)
                low, high = self.bounds(stem, after(stem))
                matches = re.compile(op["pattern"].replace(b"*", b"[^/]*")).match
            else:
                low, high = self.bounds(op["start"], op["end"])
            kept = []
            for key in self.keys[low:high]:
                if self.data[key][1] < before and (not matches or matches(key)):
                    del self.data[key]
                    self.gone.append(key)
                else:
                    kept.append(key)
            self.keys[low:high] = kept
        del self.gone[:-5000]
        self.seq = seq
        self.counts.update(commits=1, ops=len(ops))

    def read(self):
        r = self.random
        if r.random() < 0.55:
            return reads.Read(get={"shard": self.shard, "key": self.key() or b"k"})
        if self.asked and r.random() < 0.6:
            return r.choice(self.asked[-r.choice([5, 50, 1000]) :])
        start, end = self.span()
        scan = {"start": start, "end": end, "limit": r.choice([1, 1, 2, 5, 20, 50, 200])}
        scan |= {"reverse": r.random() < 0.65, "max_bytes": r.choice([0, 0, 0, 1, 5000])}
        self.asked.append(reads.Read(scan={"shard": self.shard, **scan}))
        return self.asked[-1]

    def wrong(self, *what):
        self.counts["wrong"] += 1
        if self.counts["wrong"] < 6:
            print("WRONG", time.strftime("%T"), self.shard, str(what)[:2500], flush=True)

    def judge(self, addr, query, response):
        if self.roots.setdefault(response.head.seq, response.head) != response.head and not IS_POOL:
            self.wrong(addr, "two roots", response.head.seq)
        if len(query.reads) != len(response.answers):
            self.wrong(addr, "answers are missing")
        for read, answer in zip(query.reads, response.answers, strict=False):
            self.counts[read.WhichOneof("kind")] += 1
            if read.HasField("get"):
                it = answer.value
                got = (it.value, it.version) if it.HasField("value") else None
                if got != (due := self.data.get(read.get.key)):
                    self.wrong(addr, response.head.seq, read, got and got[1], due and due[1])
                continue
            scan, page = read.scan, answer.page
            low, high = self.bounds(scan.start, scan.end if scan.HasField("end") else None)
            if scan.HasField("cursor") and scan.reverse:
                high = bisect.bisect_right(self.keys, scan.cursor)
            elif scan.HasField("cursor"):
                low = bisect.bisect_left(self.keys, scan.cursor)
            got = [(it.key, it.value, it.version) for it in page.entries]
            places = range(low, high)[:: -1 if scan.reverse else 1][: len(got) + 1]
            due = [(self.keys[at], *self.data[self.keys[at]]) for at in places]
            more = due.pop()[0] if len(due) > len(got) else None
            cursor = page.cursor if page.HasField("cursor") else None
            if got != due or cursor != more or len(got) > scan.limit:
                odd = [
                    [it[::2] for it in a if it not in b][:3] for a, b in [(got, due), (due, got)]
                ]
                self.wrong(addr, response.head.seq, read, odd, cursor, more)
            elif cursor and self.random.random() < 0.1:
                self.asked.append(reads.Read(scan=scan))
                self.asked[-1].scan.cursor = cursor

    def save(self, batch):
        """Gives each commit's `seq`, or None if it was refused."""
        seqs = {}
        while len(seqs) < len(batch):
            for node in self.nodes:
                left = [at for at in range(len(batch)) if at not in seqs]
                try:
                    info = left and node.store.Locate(nodes.LocateRequest(), timeout=0.3)
                    if not info or info.role != nodes.ROLE_LEADER:
                        continue
                    sent = [commits.CommitBatch(commits=[batch[n]], fence=info.fence) for n in left]
                    for outcomes in node.store.CommitStream(iter(sent), timeout=10):
                        for it in outcomes.saved:
                            seqs |= {left[n]: s for n, s in zip(it.positions, it.seqs, strict=True)}
                            self.acked = max(self.acked, *it.seqs)
                        for it in outcomes.unsaved:
                            self.counts[commits.Cause.Name(it.cause)] += 1
                            if (it.verdict, it.cause) == (
                                commits.VERDICT_REFUSED,
                                commits.CAUSE_SUPERSEDED,
                            ) or it.verdict == commits.VERDICT_INVALID:
                                self.counts[re.sub(r"\d+", "N", it.message)[:70]] += 1
                                seqs[left[it.position]] = None
                except grpc.RpcError:
                    time.sleep(0.01)
        return [seqs[at] for at in range(len(batch))]

    def ask(self, node, queries):
        floors, answers = {}, []

        def send():
            for at in range(0, len(queries), 4):
                floors.update({it.tag: self.acked for it in queries[at : at + 4]})
                yield reads.ReadBatch(queries=queries[at : at + 4])
                time.sleep(0.0005)

        try:
            for query in queries[:2]:
                floor = self.acked
                request = reads.ReadRequest(header={"group": self.group}, reads=query.reads)
                response = node.store.Read(request, timeout=1.5)
                answers.append((response.head.seq, self.judge, (node.addr, query, response)))
                if response.head.seq < floor:
                    self.wrong(node.addr, "stale", response.head.seq, floor)
            for batch in node.store.ReadStream(send(), timeout=1.5):
                for it in batch.replies:
                    if it.HasField("failure"):
                        self.counts[f"read code {it.failure.code}"] += 1
                    elif it.response.head.seq < floors[it.tag]:
                        self.wrong(node.addr, "stale", it.response.head.seq, floors[it.tag])
                    else:
                        args = node.addr, queries[it.tag], it.response
                        answers.append((it.response.head.seq, self.judge, args))
        except grpc.RpcError as error:
            self.counts[error.code().name] += 1
        return answers

    def finish_dump(self, addr, chunks, due):
        got, is_whole = [], False
        try:
            for chunk in chunks:
                got += [(it.key, (it.value, it.version)) for it in chunk.entries]
                is_whole = chunk.last
                time.sleep(0.02)
        except grpc.RpcError:
            self.counts["failed dumps"] += 1
            return
        self.counts["dumps"] += 1
        if got != due or not is_whole:
            self.wrong(addr, "dump", len(got), len(due), is_whole)

    def dump(self, node):
        """It is read slowly, while commits go on."""
        try:
            chunks = node.store.Dump(stores.DumpRequest(shards=[self.shard]), timeout=60)
            next(chunks)
        except grpc.RpcError:
            return
        due = [(key, self.data[key]) for key in self.keys]
        self.dumps.append(self.pool.submit(self.finish_dump, node.addr, chunks, due))

    def finish_observing(self, child, due):
        def field(line, name):
            return line[name].encode() if name in line else base64.b64decode(line[name + "_base64"])

        time.sleep(8)
        lines = [json.loads(it) for it in child.stdout]
        self.counts[f"observers' dumps that exit {child.wait()}"] += 1
        got = [(field(it, "key"), field(it, "value")) for it in lines if "shard" in it]
        if child.returncode == 0 and got != due:
            self.wrong("an observer's dump", len(got), len(due))

    def observe(self, store):
        """A proof, and a dump whose root stays pinned through merges and faults."""
        where = "--dir", store, "--shard", self.shard
        time.sleep(0.3)
        for proof in rig.parse(rig.call("prove", *where).stdout):
            if head := self.roots.get(proof["seq"]):
                self.counts["proofs"] += 1
                check = "prove", "--check", "-", "--root", head.root.hex()
                if rig.call(*check, stdin=json.dumps(proof)).returncode:
                    self.wrong("a false proof", proof)
        child = rig.spawn("dump", *where, stdout=subprocess.PIPE)
        if (rig.next_line(child) or {}).get("seq", -1) < self.seq:
            return rig.kill(child)
        due = [(key, self.data[key][0]) for key in self.keys]
        self.dumps.append(self.pool.submit(self.finish_observing, child, due))

    def round(self):
        plans, batch = [self.ops() for _ in range(self.random.choice([1, 4, 16]))], []
        self.acked, settled = self.seq, self.number
        for ops in plans:
            self.number += 1
            name = {"client": self.name, "number": self.number, "settled_below": settled}
            ops = [{kind: {"shard": self.shard, **op}} for kind, op in ops]
            batch.append(commits.Commit(id=name, ops=ops, group=self.group))
        queries = [
            reads.Query(
                tag=tag,
                group=self.group,
                reads=[self.read() for _ in range(self.random.choice([1, 1, 6]))],
            )
            for tag in range(48)
        ]
        asking = [self.pool.submit(self.ask, node, queries) for node in self.nodes]
        seqs = self.save(batch)
        steps = [(s, self.apply, (ops, s)) for ops, s in zip(plans, seqs, strict=True) if s]
        steps += [answer for it in asking for answer in it.result()]
        for _, step, args in sorted(steps, key=lambda it: it[0]):
            step(*args)
        del self.asked[:-1000]
        if self.random.random() < 0.01 and all(it.done() for it in self.dumps):
            self.dump(self.random.choice(self.nodes))

    def run(self, stop):
        while not stop.exists():
            self.round()
            if not IS_POOL and self.random.random() < 0.01 and all(it.done() for it in self.dumps):
                self.observe(stop.parent / f"n{self.random.randrange(len(self.nodes))}")
        for node in self.nodes:
            self.dump(node)
        for it in self.dumps:
            it.result()
        print(self.shard, len(self.keys), "keys", dict(self.counts), flush=True)
        sys.exit(bool(self.counts["wrong"]))


class Storm:
    def __init__(self, seed, port, grows):
        self.random = r = random.Random(seed)
        self.addrs = [f"127.0.0.1:{port + n}" for n in range(3 if grows else 5 if IS_POOL else 1)]
        self.all, self.children, self.counts = ",".join(self.addrs[: 3 - IS_POOL]), {}, Counter()
        self.flags = ["--history", r.choice(["2s", "8MiB", "64MiB"])]
        self.memory = r.choice([["2MiB"], ["4MiB"], ["16MiB"], ["64MiB"], ["2MiB", "32MiB"]])
        print(seed, self.flags, self.memory, flush=True)
        if r.random() < 0.3:
            rig.forbid_io_uring()
        shards = r.choice([CALLERS, 5, 64])
        if not IS_POOL:
            rig.run("apply", "--dir", rig.TMP / "n0", "--shards", shards, stdin='{"ops":[]}\n')
        self.is_grown = False
        for n in range(len(self.addrs)):
            self.start(n)
        if IS_POOL:
            settings = {"cluster": "t", "replicas": 1, "shards": 12, "catalogue": self.addrs[2:]}
            (rig.TMP / "t.toml").write_text(rig.topology({"z": self.addrs[:2]}, **settings))
            rig.run("cluster", "init", rig.TMP / "t.toml", "--groups")
            rig.run("cluster", "auto", "--addr", self.all, "--balance", "off", "--linger", "0s")

    def start(self, n):
        flags = [*self.flags, "--memory", self.random.choice(self.memory)]
        flags += ["--cluster", "t"] if n or self.is_grown or IS_POOL else []
        with (rig.TMP / f"log{n}").open("ab") as log:
            where = "--dir", rig.TMP / f"n{n}", "--listen", self.addrs[n]
            self.children[n] = rig.spawn("serve", *flags, *where, stderr=log)

    def is_healthy(self):
        self.status = rig.call("cluster", "status", "--addr", self.all, "--check")
        if asks := re.search(r"`cluster confirm (\S+)`", self.status.stdout):
            done = rig.call("cluster", "confirm", asks[1], "--addr", self.all)
            self.counts[f"confirm {done.returncode}"] += 1
        return self.status.returncode == 0

    def heal(self):
        if not rig.within(90, self.is_healthy, 0.3):
            print(self.status.stdout, self.status.stderr)
            self.end(False, "it did not heal")

    def fault(self):
        r, kinds = self.random, ["kill", "stop", "pause", "evict", "evict", "all", "none"]
        kinds += ["compact"] * (r.random() < 0.3) + ["empty", "damage", "away"] * self.is_grown
        kind, n = r.choice(kinds), r.choice(list(self.children))
        if "calm" in sys.argv:
            kind = "evict"
        print(time.strftime("%T"), kind, n, file=sys.stderr)
        self.counts[kind] += 1
        child, tables = self.children[n], list(rig.TMP.glob(f"n{n}/tables/*.table"))
        if child.poll() is not None:
            self.end(False, f"node {n} ended with {child.returncode}")
        if kind in ("kill", "stop", "empty", "away", "all"):
            victims = list(self.children) if kind == "all" else [n]
            for it in victims:
                (rig.stop if kind == "stop" else rig.kill)(self.children[it])
            if kind == "empty":
                shutil.rmtree(rig.TMP / f"n{n}")
            time.sleep(7 if kind == "away" else 0.1 + r.random() / 2)
            for it in victims:
                self.start(it)
        elif kind == "pause":
            child.send_signal(signal.SIGSTOP)
            time.sleep(r.random() * 2)
            child.send_signal(signal.SIGCONT)
        elif kind == "compact":
            rig.spawn("compact", "--addr", self.all)
        elif kind in ("evict", "damage"):
            for path in tables:
                try:
                    with path.open("r+b" if kind == "damage" else "rb") as file:
                        fd, size = file.fileno(), path.stat().st_size
                        if kind == "damage" and size and r.random() < 0.4:
                            os.pwrite(fd, r.randbytes(1), size - 1 - int(size * r.random() ** 4))
                        os.fsync(fd)
                        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
                except FileNotFoundError:
                    pass
        if kind == "damage":  # Some may never be met, and only one disk may be bad at a time.
            time.sleep(5)
            self.heal()
            rig.kill(child)
            shutil.rmtree(rig.TMP / f"n{n}")
            self.start(n)
        if self.is_grown:
            self.heal()

    def grow(self):
        new = [f"z{n}={self.addrs[n]}" for n in (1, 2)]
        faults, until = self.random.randint(1, 6), time.time() + 150
        while time.time() < until:
            command = rig.spawn(
                "cluster", "add-replicas", "--addr", self.addrs[0], *new, stderr=None
            )
            while command.poll() is None and time.time() < until:
                time.sleep(self.random.random() ** 2)
                if (faults := faults - 1) >= 0:
                    self.fault()
                self.is_healthy()
            if command.poll() == 0:
                self.is_grown = True
                return self.heal()
        print(self.status.stdout)
        self.end(False, "the growth did not end")

    def end(self, holds, figure):
        logs = [path.read_text() for path in sorted(rig.TMP.glob("log?"))]
        holds = holds and not any("panicked" in log for log in logs)
        if not holds:
            print(*(log[-20000:] for log in logs), sep="\n----\n", file=sys.stderr)
        rig.verdict(holds, f"{figure}: {dict(self.counts)}")


def megabytes():
    used = subprocess.run(["du", "-sm", rig.TMP], capture_output=True, check=False)
    return int(used.stdout.split()[0])


def main():
    seed, seconds, port = map(int, sys.argv[1:4])
    storm, stop, until = (
        Storm(seed, port, "grow" in sys.argv),
        rig.TMP / "stop",
        time.time() + seconds,
    )
    argv = [sys.executable, __file__, "caller", str(seed)]
    callers = [
        rig.cleanup.start([*argv, str(shard), storm.all, str(stop), *sys.argv[4:]])
        for shard in range(CALLERS)
    ]
    if "grow" in sys.argv:
        time.sleep(storm.random.uniform(3, 12))
        storm.grow()
    while time.time() < until and megabytes() < 900:
        time.sleep(storm.random.uniform(0.5, 6))
        if IS_POOL:
            where = "--addr", storm.all, "--group", f"t{storm.random.randrange(CALLERS)}"
            to = 1 - rig.run("locate", *where)[0]["partition"]
            done = rig.call("cluster", "move", *where, "--to", to, "--timeout", "10s")
            storm.counts[f"moves that exit {done.returncode}"] += 1
            print(done.stderr, end="", file=sys.stderr)
        storm.fault()
    time.sleep(2)
    stop.touch()
    ended = rig.within(90, lambda: all(it.poll() is not None for it in callers))
    codes = [it.poll() for it in callers]
    storm.end(ended and not any(codes), f"seed {seed}, callers {codes}")


if sys.argv[1] == "caller":
    Caller(int(sys.argv[2]), int(sys.argv[3]), sys.argv[4].split(",")).run(Path(sys.argv[5]))
else:
    main()
