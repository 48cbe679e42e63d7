"""The faults of a pool's machines, and the decks in which they are played."""

import os
import shutil
import signal
import time
from contextlib import suppress

from machines import GROUP_ID, REPLACE_AFTER

from harness import disks, launch

QUICK = ("kill", "term", "pause", "cut", "power")
SHORT_DECK = (*QUICK, "empty", "old", "lose")
FULL_DECK = (*SHORT_DECK, "zone", *QUICK * 3)
BAD_DISKS = ("freeze", "full", "dead_disk", "damage", "wreck")
# Shards' logs and tables. Shard 0's have the deeds.
SHARDS, DEEDS = "[lt]*/*", "[lt]*/00000-*"
SCRUB_PERIOD = 5


def remount(machine):
    machine.unmount()
    machine.mount()


def files(machine, pattern):
    return sorted(it for it in machine.dir.glob(pattern) if it.is_file())


class Faults:
    """Each method but `play` is one fault, and gets a leader or another member, and its crew."""

    def __init__(self, pool, rng):
        self.pool, self.rng = pool, rng

    def play(self, deck, seconds):
        """Plays whole decks, so that every kind has its turn."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for kind in self.rng.sample(deck, len(deck)):
                crew = self.rng.choice(self.pool.crews)
                victim = self.rng.choice(crew + [it for it in crew if it in self.pool.leaders] * 2)
                self.pool.note(kind, victim.addr)
                getattr(self, kind)(victim, crew)
                self.pool.check(f"Faults: {kind}", True)
                self.pool.heal()
                time.sleep(self.rng.uniform(0, 2))

    def _wait(self):
        time.sleep(self.rng.choice((0.05, 0.4, 1.5, 3)))

    def _restart(self, victims, how=signal.SIGKILL, meanwhile=lambda _: None):
        for it in victims:
            it.stop(how)
        for it in victims:
            meanwhile(it)
        self._wait()
        for it in victims:
            it.start()

    def _cut(self, victims, meanwhile):
        drops = "".join(
            f"meta skgid {GROUP_ID + it.number} drop; ip daddr {it.host} drop;" for it in victims
        )
        chain = f"chain out {{ type filter hook output priority 0; {drops} }};"
        launch.system("nft", f"table ip cut {{ {chain} }}")
        meanwhile()
        launch.system("nft", "delete table ip cut")

    def _some(self, victim, crew):
        return self.rng.choice(([victim], [victim], crew, self.pool.leaders))

    def kill(self, victim, crew):
        self._restart(self._some(victim, crew))

    def term(self, victim, crew):
        self._restart(self._some(victim, crew), signal.SIGTERM)

    def pause(self, victim, crew):
        for it in (victims := self._some(victim, crew)):
            it.process.send_signal(signal.SIGSTOP)
        self._wait()
        for it in victims:
            it.process.send_signal(signal.SIGCONT)

    def cut(self, victim, crew):
        self._cut(self._some(victim, crew), self._wait)

    def power(self, victim, crew):
        def lose_power(machine):
            disks.shut_down(machine.disk)
            remount(machine)

        self._restart(self.rng.choice(([victim], crew, self.pool.all())), meanwhile=lose_power)

    def empty(self, victim, _):
        self._restart([victim], meanwhile=lambda it: shutil.rmtree(it.dir))

    def old(self, victim, _):
        def put_back(_):
            shutil.rmtree(victim.dir)
            copy.rename(victim.dir)
            launch.system("sync", "--file-system", victim.dir)  # Or a power loss would damage it.

        copy = victim.disk / "old"
        self._restart([victim], meanwhile=lambda _: launch.system("cp", "-a", victim.dir, copy))
        time.sleep(4)
        self._restart([victim], meanwhile=put_back)

    def lose(self, victim, _):
        began = time.monotonic()
        victim.scrap()
        self.pool.heal()
        took = time.monotonic() - began
        self.pool.check(
            "Spares: a lost machine is replaced, and not early", took > REPLACE_AFTER, took
        )

    def zone(self, victim, _):
        def look():
            time.sleep(2 * REPLACE_AFTER)
            auto = self.pool.run("cluster", "status")[0]["auto"]
            self.pool.check("Spares: a lost zone sets the brakes", auto and auto["braked"], auto)

        before = list(map(set, self.pool.crews))
        # The zone's spare stays in reach, so only the brakes keep it from being used.
        self._cut([it for crew in before for it in crew if it.zone == victim.zone], look)
        self.pool.heal()
        self.pool.check("Spares: the brakes hold", list(map(set, self.pool.crews)) == before)

    def freeze(self, victim, _):
        launch.system("fsfreeze", "--freeze", victim.disk)
        try:
            self._wait()
        finally:
            launch.system("fsfreeze", "--unfreeze", victim.disk)

    def full(self, victim, _):
        """One copy only. A full disk gives up its history, and no feed here may lose its place."""
        filler, left = victim.disk / "filler", self.rng.choice((-1 << 20, 1 << 20, 6 << 20))
        with filler.open("wb") as file, suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(victim.disk).free - left)
        time.sleep(self.rng.uniform(2, 7))
        filler.unlink()

    def dead_disk(self, victim, _):
        """Every call on it fails while the node runs. Then the machine restarts."""
        disks.shut_down(victim.disk)
        self._wait()
        self._restart([victim], meanwhile=remount)

    def _harm(self, victim, paths, how):
        victim.expect_damage()
        self.pool.note(how, *paths[:5], len(paths))
        for path in paths:
            # A running node may have removed it, and a new one has no bytes yet.
            with suppress(FileNotFoundError, ValueError), path.open("r+b") as file:
                file.seek(self.rng.randrange(len(file.read().rstrip(b"\0"))))
                if how == "remove":
                    path.unlink()
                elif how == "cut":
                    file.truncate()
                else:
                    file.write(self.rng.randbytes(64) if how == "garble" else b"\xa5")
                self.pool.check("Faults: files harmed", True)

    def damage(self, victim, _):
        """Changes one byte in a few shards' files, and gives the scrub time to find them."""
        paths = files(victim, SHARDS)
        self._harm(victim, self.rng.sample(paths, min(len(paths), 5)), "change")
        time.sleep(SCRUB_PERIOD + 3)

    def wreck(self, victim, _):
        """Garbles, cuts or removes all files of one kind, under a running or a stopped node."""

        def harm(_):
            self._harm(victim, files(victim, pattern), how)

        how = self.rng.choice(("garble", "cut", "remove"))
        pattern = self.rng.choice((DEEDS, DEEDS, SHARDS, "commits/*", "manifests/*"))
        if self.rng.random() < 0.3:
            self._restart([victim], meanwhile=harm)
        else:
            harm(victim)
        time.sleep(SCRUB_PERIOD + 3)
