# 1280. The retry of a commit with no `born` writes a record, though it changes no shard

Status: open
Found by: the fixer of 1185

**Promise.** The brief: a commit that changes no shards writes zero bytes.

**How it shows.** A bare identity's `add` fails, or its commit is refused or never arrived. It is told *unknown*. Its retry, on a store that has saved nothing since, writes one record, which is the fix of 1147.

**What 1185 took away.** Conditions and `skip_unchanged` are invalid without `born`, and no first attempt writes. The retry is what is left.

**Why it stays.** [No lasting verdict is possible without a write](../testing/limits.md#the-repeat-of-a-commit-that-changed-nothing-with-no-born). The two ways out each break programs that follow the manual of 0.5.0.

| Way out | Trouble |
|---|---|
| Require `born` with `add` too | Counting is the main use of bare identities. A look-up of a commit that never came would still need the record |
| Stay *unknown* until any other commit is saved | A loop that retries never ends on an idle store, which was 1147 |

Expected to fail: testing/sim/tests/store/unchanged.rs::without_born_the_repeat_of_a_failed_add_writes_nothing
