"""The targets for a fleet's speed. A run may keep every promise and still miss them all."""

from .records import Record

# A commit's own share of the p99, beside the network's.
WAIT_MS = 10
RESUME_MS = 1000
RATE_SHARE = 0.95


def missed(figures: Record, replicas: int, round_trip_ms: float) -> list[str]:
    """Name each target that a run's figures miss."""
    # One trip is the client's, and one more the leader's to a follower.
    wait = WAIT_MS + round_trip_ms * (2 if replicas > 1 else 1)
    limits = {
        "p99 ms, partitions with no fault": wait,
        "errors, partitions with no fault": 0,
    }
    # A lone node is away for as long as its fault lasts.
    if replicas > 1:
        limits |= {"longest wait at a fault, ms": RESUME_MS, "errors": 0}
    misses = [f"{key}: over {most:g}" for key, most in limits.items() if figures[key] > most]
    least = RATE_SHARE * figures["offered per partition"]
    if figures["slowest partition"] < least:
        misses.append(f"slowest partition: under {least:g}")
    return misses
