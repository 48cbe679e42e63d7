"""The operator's way out, once forced recoveries have left a partition with two histories."""

from __future__ import annotations

from rig import call, verdict, within

COMMAND = "`cluster force-recover --keep NODE`"


def expect_stop(node: str) -> None:
    """It is a fault unless `node` soon stops, and `cluster status` names the way out."""

    def says_so() -> bool:
        said = call("cluster", "status", "--addr", node).stdout.split(f'"{node} is ')
        return any(COMMAND in it.split('"')[0] for it in said[1:])

    if not within(40, says_so, 0.5):
        verdict(False, f"{node} has met another history, and does not ask which to keep")


def keep(node: str, *flags: object) -> None:
    """Runs that command. It is a fault unless it works the first time."""
    force = "cluster", "force-recover", "--partition", 0, "--accept-data-loss"
    if (done := call(*force, "--keep", node, "--addr", node, *flags)).returncode:
        verdict(False, f"no way out: {done.stderr}")
