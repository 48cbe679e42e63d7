"""The operator's way out, once forced recoveries have left a partition with two histories."""

from __future__ import annotations

from rig import call, parse, verdict, within

COMMAND = "`cluster force-recover --keep NODE`"


def expect_stop(node: str) -> None:
    """It is a fault unless `node` soon stops, and it and `cluster status` name the way out."""

    def says_so() -> bool:
        # `cluster status` lists only the nodes of the side that the map has kept.
        statuses = parse(call("status", "--addr", node, "--timeout", "2s").stdout)
        own = [it for status in statuses for it in status["nodes"] if it["addr"] == node]
        is_named = COMMAND in call("cluster", "status", "--addr", node).stdout
        return is_named and any(COMMAND in (it.get("detail") or "") for it in own)

    if not within(40, says_so, 0.5):
        verdict(False, f"{node} has met another history, and does not ask which to keep")


def keep(node: str, *flags: object) -> None:
    """Runs that command. It is a fault unless it works the first time."""
    force = "cluster", "force-recover", "--partition", 0, "--accept-data-loss"
    if (done := call(*force, "--keep", node, "--addr", node, *flags)).returncode:
        verdict(False, f"no way out: {done.stderr}")
