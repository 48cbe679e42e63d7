"""What a judge may require of an answer, given those before it."""

from bisect import bisect_left, bisect_right
from math import inf

MAX_LAG = 1.0


class Floor:
    """The highest `seq` known by each time. Times must be given in order."""

    def __init__(self) -> None:
        self.times = [-inf]
        self.seqs = [0]

    def note(self, time: float, seq: int) -> None:
        self.times.append(time)
        self.seqs.append(max(seq, self.seqs[-1]))

    def at(self, time: float) -> int:
        return self.seqs[bisect_left(self.times, time) - 1]

    def owed_by_an_observer(self, time: float) -> int:
        """The lowest `seq` that one may show then, unless it says `stale`."""
        return self.seqs[bisect_right(self.times, time - MAX_LAG) - 1]
