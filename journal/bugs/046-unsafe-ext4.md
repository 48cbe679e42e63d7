# 46. ext4 with no journal got only a line in `status`, and `fast_commit` not even that

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** From reading. With no Shardroot, ext4 with `fast_commit` lost synced appends in 7 of 60 power cuts.

**Cause.** The feature is not among a mount's options, and nothing logged what `status` knew.

**Fix.** The store finds `fast_commit` by its counters in `/proc/fs/ext4`, which move at the first sync. It logs every unmet assumption at each open.

**Test.** `status_names_what_the_file_system_does_not_give` in `crates/cli/tests/faults` now has such a mount.

**What failed.** Nothing that a program does makes such a file system survive a power loss: the damage is to its own structures. A refusal to start
was weighed and not built. It would stop nodes that run today, replicas whose peers cover the risk, and the tests on any machine whose root has no journal.

**Cost.** None.

Known issue: on ext4 with no journal, or with `fast_commit`, a power loss can take saved commits. The node warns and runs. Use `tune2fs -O has_journal,^fast_commit`.

Expected to fail: lose/saves-on-ext4-with-no-journal
