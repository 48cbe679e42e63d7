"""Commits that each count one in a group, and the check that each counted once."""

import collections
import itertools
import json
import queue
import random
import subprocess
import threading
import time

TICK = 0.02


class Traffic:
    def __init__(self, cluster, groups):
        self.cluster, self.groups = cluster, range(groups)
        self.weigh([1] * groups)
        self.rate, self.sent, self.errors = 0, queue.Queue(), []
        self.saved, self.by_partition = collections.Counter(), collections.Counter()
        self.last_seq = {}
        command, pipe = cluster.command("apply", "--group=g0", "--timeout=120s"), subprocess.PIPE
        self.apply = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        for work in (self._pace, self._read):
            threading.Thread(target=work, daemon=True).start()

    def weigh(self, weights):
        self.weights = list(itertools.accumulate(weights))

    def send(self, groups):
        for group in groups:
            self.sent.put(group)
            self.apply.stdin.write(
                f'{{"group":"g{group}","ops":[{{"op":"add","key":"n","by":1}}]}}\n'
            )
        self.apply.stdin.flush()

    def rest(self):
        self.rate = 0
        time.sleep(1)
        self.sent.join()

    def check(self):
        """A new client must find each group's count, at the version of its last commit."""
        self.rest()
        gets = "".join(f'{{"group":"g{group}","get":{{"key":"n"}}}}\n' for group in self.saved)
        command = self.cluster.command("apply", "--group=g0")
        lines = subprocess.run(
            command, input=gets, text=True, stdout=subprocess.PIPE, check=True
        ).stdout
        found = [(it.get("value"), it.get("version")) for it in map(json.loads, lines.splitlines())]
        due = [(str(count), self.last_seq[group]) for group, count in self.saved.items()]
        wrong = sum(left != right for left, right in zip(found, due, strict=True))
        self.cluster.report(
            "each commit applied once, in order",
            not wrong and not self.errors,
            commits=self.saved.total(),
            wrong_groups=wrong,
            errors=len(self.errors),
            first_errors=self.errors[:3],
        )

    def _pace(self):
        while True:
            due = time.monotonic() + TICK
            if count := round(self.rate * TICK):
                self.send(random.choices(self.groups, cum_weights=self.weights, k=count))
            time.sleep(max(0, due - time.monotonic()))

    def _read(self):
        for result in map(json.loads, self.apply.stdout):
            group = self.sent.get()
            if result.get("seq", 0) > self.last_seq.get(group, 0):
                self.last_seq[group] = result["seq"]
                self.saved[group] += 1
                self.by_partition[result["partition"]] += 1
            else:
                self.errors.append(result)
            self.sent.task_done()
