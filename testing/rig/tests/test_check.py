"""The checks pass a true history, and catch each way of falsifying it."""

import copy

import pytest

from rig import check
from rig.witness import Ledger

LEDGER = Ledger("w", 8)


def receipt(seq):
    return {"seq": seq, "root": f"r{seq}", "root_seq": seq}


def state(*tokens):
    entries = [{"value": str(n), "version": seq} for n, seq in reversed(tokens)]
    counter = {"value": str(len(tokens)), "version": tokens[-1][1]}
    return {"seq": 30, "results": [{"entries": entries}, {"entries": copy.copy(entries)}, counter]}


def history(*, retry=None, second=None, end=None):
    exchanges = [
        (LEDGER.commit(1), receipt(10)),
        (LEDGER.commit(2), second or receipt(20)),
        (LEDGER.commit(3), {"error": "unknown"}),
        (LEDGER.commit(7), {"error": "conflict"}),
        (LEDGER.commit(1), retry or receipt(10)),
        (LEDGER.read(100), end or state((1, 10), (2, 20))),
    ]
    return [
        record
        for at, (sent, got) in enumerate(exchanges)
        for record in (
            {"ledger": "w", "at": at, "sent": sent, "final": True},
            {"at": at, "got": got},
        )
    ]


def torn():
    result = state((1, 10), (2, 20))
    result["results"][1]["entries"].pop(0)
    return result


def promises(found):
    return {broken.promise for broken in found}


def test_an_unknown_commit_may_be_there_or_not():
    assert promises(check.ledgers(history())) == set()
    assert promises(check.ledgers(history(end=state((1, 10), (2, 20), (3, 25))))) == set()


@pytest.mark.parametrize(
    ("promise", "changes"),
    [
        ("saved", {"end": state((1, 10))}),
        ("saved", {"end": {"error": "unknown"}}),
        ("whole", {"end": torn()}),
        ("once", {"end": state((1, 10), (2, 20), (2, 21))}),
        ("once", {"retry": receipt(21)}),
        ("refused", {"second": {"error": "refused"}}),
        ("refused", {"end": state((1, 10), (2, 20), (9, 26))}),
        ("replicated", {"second": receipt(5)}),
    ],
)
def test_a_false_history_is_caught(promise, changes):
    assert promise in promises(check.ledgers(history(**changes)))


def test_an_observer_may_not_go_back_or_lag_in_silence():
    def line(at, seq, stale=False):
        return {"at": at, "seq": seq, "root": f"r{seq}", "stale": stale}

    assert not list(
        check.observer([line(1.5, 10), line(3, 10, stale=True), line(4, 20)], history())
    )
    assert list(check.observer([line(1.5, 10), line(3, 10)], history()))
    assert list(check.observer([line(0, 20), line(0.5, 10)], history()))
    assert not list(check.fresh_at_end([line(8, 20, stale=True), line(9, 20)], 8))
    assert list(check.fresh_at_end([line(7, 20), line(9, 20, stale=True)], 8))
    assert list(check.fresh_at_end([line(7, 20)], 8))


def test_a_root_must_have_been_returned_and_be_the_only_one():
    returned, shown = [{"seq": 4, "root": "a"}], {"seq": 4, "root": "a", "at": 9}
    assert not list(check.roots(returned, [shown], []))
    assert not list(check.roots([], [shown], [(8, 10)]))
    assert promises(check.roots([], [shown], [(1, 2)])) == {"observed"}
    assert promises(check.roots(returned, [{**shown, "root": "b"}], [])) == {"replicated"}


def test_a_partition_must_end_well_on_the_right_nodes_at_one_root():
    def ends(second, problems=()):
        nodes = [
            {"addr": "a", "seq": 4, "root": "x"},
            {"addr": "b", "seq": 4, "root": "x"} | second,
        ]
        status = {"partitions": [{"partition": 0, "nodes": nodes}], "problems": list(problems)}
        return promises(check.healed(status, 0, {"a", "b"}))

    sick = {"partition": 0, "severity": "degraded", "message": "b does not vote yet"}
    assert ends({}) == ends({}, [sick | {"partition": 1}]) == set()
    assert ends({"addr": "c"}) == ends({"seq": 3}) == ends({}, [sick]) == {"replicated"}
    assert promises(check.healed({}, 0, {"a"})) == {"replicated"}
