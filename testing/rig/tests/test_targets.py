import pytest

from rig import targets

MET = {
    "offered per partition": 1000,
    "slowest partition": 950,
    "p99 ms, partitions with no fault": 14,
    "errors, partitions with no fault": 0,
    "longest wait at a fault, ms": 1000,
    "errors": 0,
}


def test_figures_at_their_limits_miss_nothing():
    assert targets.missed(MET, replicas=3, round_trip_ms=2) == []


@pytest.mark.parametrize("key", list(MET)[1:])
def test_each_figure_past_its_limit_is_named(key):
    step = -1 if key == "slowest partition" else 1
    [miss] = targets.missed(MET | {key: MET[key] + step}, replicas=3, round_trip_ms=2)
    assert miss.startswith(f"{key}: ")


def test_a_lone_node_gets_one_round_trip_and_may_be_away_during_its_fault():
    away = MET | {"longest wait at a fault, ms": 9000, "errors": 5}
    assert targets.missed(away, replicas=1, round_trip_ms=2) == [
        "p99 ms, partitions with no fault: over 12"
    ]
