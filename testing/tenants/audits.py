"""An auditor, who reads whole directories, ranges and backups by hand while the users work."""

import random
import shutil
import time
from collections import defaultdict
from contextlib import suppress

import chat
from machines import parse
from record import Call, digest

from harness import launch

# For how many seconds no file of an idle pool may change. Its leaders tidy every ten.
REST = 12


class Audits:
    def __init__(self, users):
        self.users, self.pool, self.tenures = users, users.pool, defaultdict(int)

    def start(self):
        def repeat(job):
            rng = random.Random(f"{self.users.seed}/{job.__name__}")
            while not self.users.ended.wait(0.5):
                job(rng)

        for job in self.directory, self.durable, self.letters, self.ranges:
            self.users.work.append(self.users.threads.submit(repeat, job))

    def local(self, *words):
        """The lines of a command that calls no node, or none if it fails."""
        done = launch.call([self.pool.binary, *words], timeout=300)
        self.pool.check("Run: no command panics", "panicked" not in done.stderr, done.stderr)
        return [] if done.returncode else parse(done.stdout)

    def dump_all(self, kind, folder, *flags):
        """Records one dump for each group that it claims to cover, even with no keys."""
        sent, groups = time.monotonic(), defaultdict(list)
        flags = "--groups", "--allow-stale", "--without-letters", *flags
        if not (lines := self.local("dump", "--dir", folder, *flags)):
            return
        received, head = time.monotonic(), lines.pop(0)
        for it in lines:
            groups[it["group"]].append(it)
        covered = chat.covered(head["positions"])
        strays = groups.keys() - {*covered, chat.SECRET}
        self.pool.check("Dumps: no group beyond its positions", not strays, head, strays)
        kind = f"{kind}, stale" if head.get("stale") else kind
        for group in covered:
            tenure = max((it.get("tenure", 0) for it in groups[group]), default=0)
            own = (it for it in groups[group] if it.get("tenure", 0) == tenure)
            keys = [(it["lane"], it["key"], it["value"]) for it in own if it["lane"] != chat.BRIEF]
            commits = sum(it[0] == chat.ORDER for it in keys)
            result = {"commits": commits, "digest": digest(sorted(keys))}
            request = {"group": group, "dump": kind}
            self.users.history.calls.append(Call("dump", "", request, sent, received, result))

    def member(self, rng):
        return rng.choice(rng.choice(self.pool.crews[:-1]))

    def directory(self, rng):
        self.dump_all("whole directory", self.member(rng).dir)
        self.dump_all("sealed", self.member(rng).dir, "--sealed")

    def durable(self, rng):
        shutil.rmtree(home := self.pool.home / "durable", ignore_errors=True)
        home.mkdir()
        place, store = home / "place", home / "store"
        for made in self.local("backup", "--durable", "--dir", self.member(rng).dir, "--to", place):
            roots = [it["root"] for it in self.local("restore", "--from", place, "--dir", store)]
            self.pool.check("Backups: a durable one restores", roots == [made["root"]], made)
            self.dump_all("durable", store, "--sealed")

    def letters(self, rng):
        """A dump without --without-letters succeeds only once its group's have arrived."""

        def tags(group, *flags):
            done = self.pool.call("dump", f"--group={group}", f"--lane={chat.ORDER}", *flags)
            return None if done.returncode else {it["value"] for it in parse(done.stdout)[1:]}

        sender, to = rng.choice(chat.GROUPS), rng.choice(chat.RECEIVERS)
        if (saved := tags(sender)) and (arrived := tags(to, "--without-letters")):
            for call in (it for it in self.users.history.calls[-5000:] if it.tag in saved):
                if any(it["group"] == to for it in call.request.get("send", ())):
                    has_come = f"{call.tag}>{to}" in arrived
                    self.pool.check("Letters: a dump leaves none behind", has_come, call)

    def ranges(self, _):
        done, seen = self.pool.call("ranges"), defaultdict(int)
        for it in parse(done.stdout):
            if it.get("state") == "owned":
                for group in chat.covered([span.split("-") for span in it["positions"].split(",")]):
                    seen[group] = max(seen[group], it["tenure"])
        for group, tenure in seen.items():
            known = self.tenures[group]
            self.pool.check("Ranges: a tenure never falls", tenure >= known, group, tenure, known)
        self.tenures |= seen

    def check_rest(self):
        def files():
            for path in (path for it in self.pool.all() for path in it.dir.rglob("*")):
                with suppress(FileNotFoundError):
                    yield path, path.stat().st_mtime_ns

        def rests():
            before = set(files())
            time.sleep(REST)
            changed[:] = before ^ set(files())
            return not changed

        changed = []
        self.pool.check("Rest: an idle pool changes no file", launch.poll(120, rests), changed)
