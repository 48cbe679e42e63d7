"""Clients, consumers, observers and an operator, who write down what they send and get."""

import itertools
import json
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from subprocess import PIPE

import chat
from machines import PARTITIONS, parse
from record import Call, digest
from replay import Feed

from harness import launch

HERE = Path(__file__).parent
LANGUAGES = ("rust", "python", "typescript")
PATIENT = "--timeout=120000ms"


class Users:
    def __init__(self, pool, history, seed):
        self.pool, self.history, self.seed = pool, history, seed
        self.ended, self.threads, self.work = threading.Event(), ThreadPoolExecutor(64), []
        self.log = pool.launcher.enter_context((pool.home / "clients.log").open("a"))
        self.to_retry, self.births = [], {}
        pool.launcher.callback(self.ended.set)

    def start(self):
        feeds = [Feed(), Feed(chat.RECEIVERS[0]), Feed(chat.RECEIVERS[1], "a")]
        for feed, language in zip(feeds, LANGUAGES, strict=True):
            self.follow(feed, language)
        self.history.feeds += feeds
        jobs = [(self.consume, it) for it in (*feeds, None)]
        kinds = itertools.product(LANGUAGES, ("patient", "hasty", "named-hasty", "limited"))
        jobs += [(self.talk, "-".join(it)) for it in kinds]
        jobs += [(it,) for it in (self.move, self.move, self.erase, self.look, self.locate)]
        for number, (job, *args) in enumerate(jobs):
            self.work.append(
                self.threads.submit(job, random.Random(f"{self.seed}/{number}"), *args)
            )

    def stop(self):
        self.ended.set()
        for job in self.work:
            job.result(300)

    def client(self, language, *words, role="write", **options):
        program = {
            "rust": [self.pool.binary],
            "python": [sys.executable, HERE / "client.py"],
            "typescript": ["node", HERE / "client.mjs"],
        }
        argv = [*program[language], *words, self.pool.addr(), *self.pool.tls(role)]
        options |= {"stderr": self.log, "env": os.environ | {"TOKIO_WORKER_THREADS": "2"}}
        return self.pool.launcher.start(argv, stdout=PIPE, encoding="utf-8", **options)

    def connect(self, stream):
        """Gives a function that sends tagged requests together, and gives their calls."""
        flags = ["--timeout=400ms" if "hasty" in stream else PATIENT]
        flags += ["--follower-reads"] * ("named" not in stream)
        role = "limited" if "limited" in stream else "write"
        client = self.client(
            stream.split("-")[0], "apply", *flags, role=role, stdin=PIPE, pipesize=1 << 20
        )

        def ask(requests):
            calls = [Call(stream, tag, request, time.monotonic()) for tag, request in requests]
            self.history.calls.extend(calls)
            lines = "".join(json.dumps(it.request) + "\n" for it in calls)
            print(lines, file=client.stdin, flush=True)
            for call in calls:
                call.result, call.received = json.loads(client.stdout.readline()), time.monotonic()
            return calls

        return ask

    def talk(self, rng, stream):
        ask, numbers, groups = self.connect(stream), itertools.count(1), chat.GROUPS
        if "hasty" in stream:
            groups = [it for it in groups if it not in chat.ERASED]
        elif "limited" in stream:
            groups = [chat.WRITABLE, chat.READABLE, chat.FOREIGN]
        while not self.ended.wait(rng.uniform(0, 1 if "limited" in stream else 0.15)):
            requests = []
            for slot in range(rng.choice((1, 10, 50))):
                group, tag = rng.choice(groups), f"{stream}-{(number := next(numbers))}"
                is_commit = rng.random() < 0.8
                request = chat.commit(rng, group, tag) if is_commit else chat.read(rng, group)
                if is_commit and "named" in stream:
                    request["id"] = {"client": f"{stream}-{slot}", "n": number}
                    if "if" in request:
                        request["id"]["born"] = self.births.get(group, "0")
                requests.append((tag, request))
            if "patient" in stream and (old := self.to_retry[-3000:]):
                requests += [(it.tag, it.request) for it in rng.choices(old, k=2)]
            calls = ask(requests)
            if "named" in stream:
                again = (it for it in calls if it.is_commit and it.outcome in ("ok", "unknown"))
                self.to_retry.extend(again)

    def locate(self, _):
        """Keeps each group's `born` fresh."""
        for group in itertools.cycle(chat.GROUPS):
            if self.ended.wait(0.05):
                return
            for line in parse(self.pool.call("locate", f"--group={group}").stdout):
                self.births[group] = line["born"]

    def follow(self, feed, language, seconds=None):
        """Resumes a feed, and kills it after `seconds`, or lets it catch up."""
        flags = [f"--group={feed.group}" if feed.group else "--groups", PATIENT]
        flags += [f"--lane={feed.lane}"] * bool(feed.lane) + ["--snapshot"] * feed.snapshot
        flags += [f"--from={feed.cursor}"] * bool(feed.cursor) + ["--no-follow"] * (not seconds)
        if not seconds:
            feed.caught_up = time.monotonic()
        client, lines = self.client(language, "watch", *flags, role="read", errors="replace"), []
        (timer := threading.Timer(seconds or 200, client.kill)).start()
        with client:
            for text in itertools.takewhile(lambda it: it.endswith("\n"), client.stdout):
                if text.startswith('{"cursor"'):
                    feed.lines += lines
                    feed.cursor, lines = json.loads(text)["cursor"], []
                else:
                    lines.append(text)
        timer.cancel()
        is_fair = client.returncode == (-signal.SIGKILL if seconds else 0)
        self.pool.check(f"Feed: resumes from any client's cursor, {language}", is_fair, flags)

    def consume(self, rng, feed):
        """With no feed, it starts one with a snapshot now and then."""
        while not self.ended.is_set():
            if not feed or (feed.snapshot and rng.random() < 0.1):
                if feed:
                    self.follow(feed, rng.choice(LANGUAGES))
                feed = Feed(feed and rng.choice((None, rng.choice(chat.GROUPS))), snapshot=True)
                self.history.feeds.append(feed)
            self.follow(feed, rng.choice(LANGUAGES), rng.choice((0.1, 0.5, 2, 6)))
        self.follow(feed, rng.choice(LANGUAGES))

    def move(self, rng):
        while not self.ended.wait(rng.uniform(0, 1)):
            move = ["cluster", "move", f"--to={rng.randrange(PARTITIONS)}"]
            move += [f"--group={rng.choice([*chat.GROUPS, *chat.RECEIVERS, *[chat.SECRET] * 4])}"]
            rate = rng.choice(("32MB", "300KB"))
            moving = self.threads.submit(self.pool.call, *move, f"--move-rate={rate}")
            if rng.random() < 0.2:
                time.sleep(rng.uniform(0, 0.3))
                self.pool.call(*move, "--cancel")
            done = moving.result()
            self.pool.note(*move, (done.stdout or done.stderr).strip()[-200:])
            if '"pause_ms"' in done.stdout:
                self.pool.check("Faults: moves", True)

    def erase(self, rng):
        while not self.ended.wait(rng.uniform(2, 12)):
            group, ops = (
                rng.choice(chat.ERASED),
                [chat.op("delete_range", None, start="", end=None)],
            )
            call = Call(
                "erase", f"erase-{rng.random()}", {"group": group, "ops": ops}, time.monotonic()
            )
            lines = parse(self.pool.call("erase", f"--group={group}", PATIENT).stdout)
            call.result, call.received = next(iter(lines), {}), time.monotonic()
            self.history.calls.append(call)

    def look(self, rng):
        while not self.ended.wait(0.2):
            group, at = rng.choice(chat.GROUPS), time.monotonic() - rng.uniform(6, 25)
            date = datetime.fromtimestamp(at + self.history.wall_offset, UTC).isoformat()
            backup = "--from", self.pool.place, "--backup-key", self.pool.key
            self.dump("node", group, "--ages", self.pool.addr(), *self.pool.tls("read"))
            for machine in rng.sample(self.pool.all(), 4):
                self.dump("fresh", group, "--dir", machine.dir, "--allow-stale")
            if rng.random() < 0.3:
                self.dump("backup", group, *backup)
                self.dump("backup at", group, *backup, "--at", date, at=at)

    def dump(self, kind, group, *flags, at=None):
        """Gives the `seq`s and tags of a dump that succeeds."""
        call = Call("dump", "", {"group": group, "dump": kind}, at or time.monotonic())
        flags = *flags, "--without-letters"
        done = launch.call([self.pool.binary, "dump", f"--group={group}", *flags], timeout=300)
        call.received = at or time.monotonic()
        self.history.calls.append(call)
        if done.returncode:
            call.result = {"error": "failed", "message": f"{kind}: {done.stderr[-300:]}"}
            self.pool.check("Run: no command panics", "panicked" not in done.stderr, done.stderr)
            return None
        head, *lines = parse(done.stdout)
        call.request["dump"] = "stale" if head.get("stale") and kind == "fresh" else kind
        order = [it for it in lines if it["lane"] == chat.ORDER]
        entries = ((it["lane"], it["key"], it["value"]) for it in lines if it["lane"] != chat.BRIEF)
        ages = [(int(it["key"]), it["age_s"]) for it in order[::-100] if "age_s" in it]
        call.result = {"commits": len(order), "digest": digest(sorted(entries)), "ages": ages}
        call.result["last"] = int(order[-1]["key"]) if order else 0
        return [(int(it["key"]), it["value"]) for it in order]

    def finish(self):
        """Once all is quiet, reads the final contents and lets the feeds catch up."""
        scan = {"lane": chat.BRIEF, "prefix": "", "reverse": False, "limit": 10_000}
        self.connect("rust-final")([("", {"group": it, "scan": scan}) for it in chat.GROUPS])
        for it in chat.GROUPS:
            self.history.orders[it] = self.dump(
                "node", it, "--ages", self.pool.addr(), *self.pool.tls("read")
            )
        for feed in self.history.feeds:
            if not feed.snapshot:
                self.follow(feed, "rust")
