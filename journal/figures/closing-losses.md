# What closing the known losses cost, and what its checks left

Format 3, the catalogue, `born` and the other fixes were built side by side. This is what they cost together, and what independent checks said of them.

## Speed

Three copies on pinned cores of a quiet 32-core machine, with 1 ms added to each fsync. The builds took turns. No request failed, and no answer was wrong.
No fix was timed alone, and these runs are under the 60 s that a figure needs. The Python client was not timed in them.

| Cores, load, commits/s | Build | Median, ms | p99 | First node's µs a commit |
|---|---|---|---|---|
| 1, standard, 25,000, for 25 s | 25a65f45 | 7.2, 9.1, 6.2 | 60, 113, 13 | 31, 33, 28 |
| | 8e1e299b | 9.9, 8.4, 6.4 | 107, 60, 36 | 34, 32, 28 |
| 2, customer, 25,000 | 25a65f45 | 7.6, 7.4, 6.5 | 17, 30, 23 | 50, 52, 48 |
| | 8e1e299b | 8.7, 6.8, 6.7 | 28, 38, 17 | 54, 49, 48 |
| 4, customer, 50,000 | 25a65f45 | 10.8, 9.3, 7.8 | 50, 38, 21 | 53, 52, 49 |
| | 8e1e299b | 9.6, 7.5, 8.2 | 25, 26, 19 | 52, 48, 50 |
| 1, standard, 25,000, for 30 s | 25a65f45 | 8.0, 7.1, 7.5 | 58, 25, 25 | 31, 30, 31 |
| | 0ce7d8ab | 7.1, 7.6, 8.6† | 151, 20, 30† | 30, 31, 32 |
| 2, customer, 25,000 | 25a65f45 | 6.8, 6.5, 6.8 | 19, 17, 19 | 49, 48, 48 |
| | 0ce7d8ab | 6.8, 7.2, 9.9† | 21, 22, 58† | 50, 51, 52 |

† The cores waited 25 s for their host's.

In the runs of 25 s every range overlaps. In those of 30 s, on another machine, two cores took about 2 µs more a commit and 3 ms more at p99. So a cost of a few percent is not ruled out.

## Records under faults

A tester who wrote no code checked these on `a9e0a157`. No record showed a lost commit or a wrong answer.

| Run | Result |
|---|---|
| Storms 93111 and 93114, with a catalogue under faults, and 93112, with an operator who confirms | Passed. With the next row: 1,300,039 commits, 825,071 reads and 2,109 faults |
| Storm 93115, with values of 8 MB and 24 MiB of history | **Failed.** After the load, with only expiries since, two followers' directories refused a dump: their last returned root was no longer kept. That is the new rule if its files outgrew history, but their size was not measured |
| `testing/promises`, seeds 93113 and 93116 | Passed: 248,879 requests |
| Storm 93101 on `70d6d62d`, with neither catalogue nor operator | **Failed** to heal: two partitions waited for `cluster confirm`, as they now must |

## Tests that got weaker

A second reader compared every older test with its form in 0.3.0, up to `fced6d4f`. [second-reading](../testing/second-reading.md) has the later changes. A row is repaired only where it says so.

| Test | What is weaker | Repair |
|---|---|---|
| `python/tests/test_order.py` | 2,000 seeded runs became two, on a lone node | Done: `crates/client` has [the same 2,000 runs](../testing/harness.md#the-clients-order-on-a-model-again), on a model with elections and stale answers |
| Six Python tests of garbled, silent, dead and slow connections | Deleted with the logic that they drove | Done, in `test_links.py`. Two failed, which was [bug 850](../bugs/850-a-connection-that-garbles-is-kept.md). The slow one opens in 2.5 s, not 10: slow lookups of names are left to two scripts |
| Four stories in `old_logs.rs` of an old disk that has led | Only a false `confirm` gets there now. One is restored with that. Two now assert only that the true members keep their commits: those no longer take over by themselves, and may need `force-recover`. In the fourth, the old disk leads a term that the members have had, which the simulator rejects | None, while a false `confirm` is a stated limit |
| `storm/watcher.rs` | It excuses "no longer kept" for any stale observer | In part: it now needs a compaction or small limits since the observer was last fresh, or a lack of room earlier in the run. Most runs have one, so a store that never keeps that root failed only 1 of 600 seeds. `unreturned/storms.rs` is the sharper check |
| `unreturned.rs` | Logs had to end under 8 MiB of a budget of 16, when commits that nobody awaited were refused. They are now all saved, and that assertion fails: the peak is 12.7 MB | Decide whether the old bound is owed |
| `traffic.rs` | It counts twins once, so its limits on a checkpoint's bytes double | Done since: it counts both, and allows 44 calls, and 24 KiB plus a byte a shard. Before twins that was 40 and 16 KiB |
| `upgrade.rs`, `ledger.rs` | A client's retry of a commit of 0.1.0 is now *unknown* (245) | None is known |

One reproduction passed emptily, because its node waited for `confirm`. It now confirms. Six other scripts copy a member's directory, and neither confirm nor have a catalogue. Four require that the partition serves again, or that a command succeeds. Two would pass if their old node only waited, but on `993a28c4` it stops in both.

## Leads that nobody ran

- A second forced recovery while the catalogue is down may draw a lower era.
- A read of a certificate that never returns holds the one thread that would take up its renewal.
- A partition of three does not notice a clone that stays ahead of it, or that holds the lease, in its backup place.
- A signal inside `AsyncClient`'s delivery may drop answers.

Seen, and not followed: the Python client now rejects `set_retention` with 10^12 seconds, and one read of 100,000 keys of 300 bytes.
