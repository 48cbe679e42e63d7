# 1250. `dump --groups --sealed --allow-stale` exits with 0 without a range that its source still keeps (a regression of 1223, 1ae8cb9d)

Status: fixed
Found by: the tester of the fixes of erasure and letters

**Promise.** cli.md: "Read a whole pool with `--sealed`, which misses no group while a move's source keeps its copy."

**Trigger.** The target's directory is dumped. A group moves while one of its letters waits. The source is dumped 7 s later, well inside the default linger. Both dumps have `--allow-stale`.

**Seen.** 2 of 2 on 4d016374: both exit with 0 and no warning, and neither has a key that was saved before the first began. Only a gap in `positions` can show it. On fd5f8b51 the source's dump exits with 1. The control, whose letter has arrived, has the key.

**Cause.** `without_frozen_letters` leaves the whole copy out, and relies on `--within` to show that the target's dump has it. `--allow-stale` sets `within` to zero (`commands/dump.rs`), which skips that check. The manual says that the flag needs no `--within`, but until now the linger protected such a reader.

**Fix.** A copy is left out only under a `--within` above zero. Otherwise the dump is refused, as before 1223, and names that flag.

**Test.** The script.

**Cost.** A dump that stands alone needs `--without-letters` while it has such a copy.

Script in CI: wrong/stale-sealed-dump-drops-a-moved-range
