"""Tells a forked child from its parent, whose descriptors it shares and must never touch."""

import os

Process = tuple[int, int]

_forks: list[None] = []
os.register_at_fork(after_in_child=lambda: _forks.append(None))


def this_process() -> Process:
    """An ancestor's id can come again, and a fork made in C may run no hook."""
    return os.getpid(), len(_forks)
