"""The table of where the time goes, from records whose answers are known."""

import json
from dataclasses import asdict

from rig import meter, spending
from rig.plan import Plan
from rig.run import Run

SECONDS = 21


def test_a_count_that_fell_is_of_a_process_that_started_again():
    assert meter.rise({"a": 5, "b": 5}, {"a": 7, "b": 2, "c": 1}) == {"a": 2, "b": 2, "c": 1}


def test_the_slowest_seconds_are_put_down_to_the_host_that_took_them(tmp_path):
    plan = Plan(hosts=["a", "b", "c"], loaders=["load"], duration=SECONDS)
    stolen = [50 if second in (3, 4) else 0 for second in range(SECONDS)]
    records = [
        {"kind": "start", "plan": asdict(plan)},
        {
            **{"kind": "spent", "host": "a", "start": 0, "seconds": SECONDS, "traffic": {}},
            "cores": {"busy": SECONDS, "stolen": SECONDS / 2, "idle": SECONDS / 2},
            **{"programs": {"python3": SECONDS * 0.1}, "busy": [40] * SECONDS, "stolen": stolen},
        },
        {
            **{"kind": "stages", "host": "a", "partition": 0, "seconds": SECONDS},
            "stages": {"commit count": 400},
            "threads": {"network": {"ran": SECONDS * 0.2}, "sr-commit": {"ran": SECONDS * 0.4}},
            "led": [[second, 0, 10, 0, 0, 0, 20, 30] for second in range(SECONDS)],
            # The slowest hundredth is four: the one of 80 ms, and three of the nine of 40.
            "slow": [[9, 0, 0, 0, 0, 0, 0, 40], [1, 0, 0, 0, 80, 0, 0, 0]],
        },
    ]
    for second, taken in enumerate(stolen):
        waits = {"p50_ms": 8, "p99_ms": 10 + taken, "wrong": 0}
        records.append({"kind": "second", "partition": 0, "second": second, **waits})
    (tmp_path / "all.jsonl").write_text("\n".join(map(json.dumps, records)))

    rows = spending.rows(Run(tmp_path))
    assert rows["A typical commit, ms"].endswith("sync 2, agree 3, the client and its round trip 2")
    assert rows["The slowest 1% inside their leaders, ms"].endswith(
        "write 20, record 0, sync 0, agree 30"
    )
    assert rows["Leaders: machines' time"] == (
        "computing 20%, sending 10%, syncing 0%, the observer and the rig 5%, "
        "tunnels and kernel threads 15%, waiting for the disk 0%, for the host 25%, for work 25%"
    )
    assert rows["Why: the slowest tenth of partitions' seconds"] == "the leader's host 100%"
    assert rows["Why: the quickest half, to compare"] == "none of those 100%"
