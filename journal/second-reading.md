# A second reading of the changed tests

An author cannot judge whether a changed test is as strict as it was. So a model that wrote none of the code compared every test, simulator, planted bug and
script of `fced6d4f` with its form in `bcfa1a80`, and the manual's promises of `b93dcec1` likewise. [closing-losses](closing-losses.md) has the reading before.
It built nothing, and ran only the five scripts of the first row. It planted no bug, and did not review new tests.

## Tests that got weaker

A row is repaired only where it says so.

| Test | What is weaker | Repair |
|---|---|---|
| `stuck/hung-leader-stops-reads`, which CI runs, and `stuck/leader-with-hung-reads-keeps-leading` | **Unchanged, they passed emptily.** strace cannot hold a read in io_uring. In the first, the get took 5.2 s and the leader moved on `b93dcec1`; on `6d33d17a` it took 9 ms, with no traced call. `bad-sector-is-never-repaired`, `passing-read-error-ends-all-history` and `read-errors-in-turn-end-all-history` inject errors into gets in the same way | Done in `bcfa1a80`: all five forbid io_uring, and the first requires that the leader moved. The reader wrote that patch, and tried it on `0e4d9678`: the leader gives way in both, and all five hold |
| The same, after that repair | No script hangs or fails a read inside io_uring | Put the tables on a device that can be suspended |
| `maintenance/forms.rs` | Bytes merged for each flushed had to be under 1.1, and now under 1.3 | Find the cause, or state it in [directory](directory.md) |
| `maintenance/windows.rs` | One merge a byte was required at 800 flushes, and now at 400, since windows doubled. Nothing between 400 and 1,500 is tried | Add 800 with a limit of 2.1 |
| `differential/trial.rs` | Plain `read` has 3 of 12 reads, from 7. `peek` and rings have the rest, and may decline every one unnoticed | Count the answers of each way, and require some |
| `load.rs`, `a_stalled_store_pushes_back_and_then_catches_up` | A stream had to get 64 to 80 MiB in, and now 3 to 20. The upper limit is stricter. A node's 64 MiB is left to `shares/tests.rs` | Stall a real node under many callers |
| `flushes.rs`, `once_it_has_lost_its_vote…` | Its workload changed: the follower is cut off, since failed flushes no longer demote it. Its assertions stand. The new story beside it checks neither reads nor memory once the leader is lost | Assert both when 493 is fixed |
| `store/tests/helper.rs`, `a_cut_that_takes_only_padding_loses_nothing` | It is newer than `fced6d4f`. It no longer asserts that the checkpoint fails, only that the commit outlives it. If the log is flushed first, the cut is not tried | Done: it asserts the failure, in the first try that had no flush and did put a part past the end |
| The storms and sweeps | They are unchanged, but a simulated disk has no helper process, so they no longer write logs as a busy node does | Simulate the helper's copy. Until then the two `helper.rs` test it, on real file systems |
| Limits on memory in `testing/promises` and the scripts | They read the node's process alone, and not its helper | Done: they add its anonymous memory and page tables |

`old_logs/confirmed.rs` restores three stories that were gone at `fced6d4f`. Two are weaker than in 0.3.0: the true members must keep their commits, but need not lead again.

## Changed, and as strict

| Test | Why |
|---|---|
| `hang/tests.rs` | Its gate also holds the ring's reads |
| `failed-full-backup-keeps-its-room`, `full-place-cannot-be-pruned` | Each still fills its volume, and gives no verdict if it does not |
| `a_follower_whose_flushes_fail_falls_behind…` | It asserts ill health where it asserted the demotion, which was bug 493 |
| `a_read_thread_keeps_its_policy_to_itself`, deleted | Read threads no longer start the runtime's blocking threads |
| `batching.rs`, `forks.rs`, the Python finalizer's test | They follow the new design. The last cannot end unless its finalizer runs |
| The simulator's delays, and its count of received bytes | Syncs are as late as before, and the count still rises while bytes arrive |
| Two planted bugs | Each names a new test that must catch it |
| `pace.rs`, `progress.rs`, `crash_memory.rs`, `test_order.py`, `growing-node-steps-back-over-damage` | Stricter |

The large benchmark still fails at any wrong answer. Its templates now flush at 0.6 MB, and counted ids get no forced compaction, so earlier figures are of another shape.

## Promises that got weaker

`docs/guarantees.md` is unchanged. The fix of 582 let a short rollback across an upgrade go unseen, so `307afa5f` took that part back, and the bug is open again.

| Promise | Now | In the changelog |
|---|---|---|
| A single `Commit` is `overloaded` after 100 ms | At once, or within 1.1 s | Yes, with a step |
| The scrub reads 16 MiB/s | More, if a pass needs it. In Rust, `Scrub::rate` is an `Option` | Yes, with a step |
| `env::Pool`'s variants | It has `Sync` too | Yes |
| A slow follower costs the leader only a window of messages | While it catches up on a full link, the others are sent half as much for 10 s in 12 | Yes, with a step |
| A leader hands over when a sync is 500 ms late | 2 s, while its syncs are quick | The gain only |
| A byte is merged once, up to 1,000 flushes | Up to 500, and flushes are smaller. The sizing has 5 writes a byte, from 4 | No |
| Retention takes a tenth of a thread | Half, while it is behind | No |
| A client asks for the members once a second | Less often beyond 1,000 connections | Yes. It needs no step |
| A store is one process | A busy one has a helper | Yes, with a step |

## Switches that are off by default

| Switch | Its comment |
|---|---|
| `SHARDROOT_NO_HELPER`, `deploy/package --guided` | Has the gain, the reason, the occasion and the entry |
| `--groups` of `cluster up`, `init` and `add-partition` | Says what it does, but not why it is off, and names no entry. That is [moves](moves.md) |
| `--tls-crl` | It names a file, so it can have no default |

## Repaired since

`differential` counts each way's answers and requires some. `peek` had answered one read in a hundred, and in one run none, so it is now also asked for the last key put. `windows.rs` tries 800 flushes.
`forms.rs` requires 1.1 again for nine of its ten steps. In the last, the shard outgrows its first windows, and they are merged again.

The five scripts now forbid io_uring. A backup that cannot be proven to follow an earlier release's is refused again, so bug 582 is open. The changelog has the steps
for the scrub, `env::Pool`, overload and a full link, and `--groups` has its comment.
