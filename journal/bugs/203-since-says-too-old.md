# 203. `watch --addr --since` said `too_old` though history had every later commit

Status: fixed
Found by: the tester of the clients

**How it showed.** With a date just before the start of history, `--dir` printed the commits and `--addr` failed.

**Cause.** It started at `SeqAt`'s answer, which is early on purpose.

**Fix.** `SeqAtRequest.from_history` asks for the exact search that `--dir` uses, and `watch` sets it. An older node ignores it.

**Test.** `stale_watches::a_watch_since_the_last_commit_that_history_has_lost_gives_the_later_ones` in `crates/cli/tests/cli` fails without the fix.

**Cost.** One new field in the protocol.
