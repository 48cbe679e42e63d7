"""A wall clock that is wrong. It needs a C compiler."""

import struct
from pathlib import Path

from .launch import system

SOURCE = Path(__file__).parents[1] / "promises/clock.c"


class Clock:
    """That of the programs that are started with `environment`, or behind the words of `wrap`."""

    def __init__(self, home: Path, seconds: int = 0) -> None:
        library, self.file = home / "clock.so", home / "shift"
        system("cc", "-shared", "-fPIC", "-o", library, SOURCE)
        self.environment = {"LD_PRELOAD": str(library), "CLOCK_SHIFT": str(self.file)}
        self.wrap = ("env", *map("=".join, self.environment.items()))
        self.file.touch()
        self.shift(seconds)

    def shift(self, seconds: int) -> None:
        """From now on it is so far ahead of the true time."""
        with self.file.open("r+b") as file:  # Never truncated, since programs have it mapped.
            file.write(struct.pack("q", seconds))
