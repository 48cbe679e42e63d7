# 46. ext4 with no journal got only a line in `status`, and `fast_commit` not even that

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** From reading. With no Shardroot, ext4 with `fast_commit` lost synced appends in 7 of 60 power cuts.

**Cause.** The feature is not among a mount's options, and nothing logged what `status` knew.

**Fix.** A writer refuses ext4 with `fast_commit`, which it finds by the counters in `/proc/fs/ext4`, unless it is given `--allow-fast-commit`.
Reads and backups of the directory need no flag. The store logs every unmet assumption at each open. For ext4 with no journal there is no fix.

**Test.** `ext4_with_fast_commit_takes_commits_only_on_request_and_can_always_be_read` in `crates/cli/tests/faults` gets a receipt without the fix.

**What failed.** With no journal, a loaded node was killed, its loop device's image was copied as a power cut would leave it, and `e2fsck` was run on the copy.

| File system | Written back before the cut | Cuts that lost saved data |
|---|---|---|
| No journal | Nothing more | 0 of 16 |
| No journal | A random half of the file system's own blocks | 3 of 24 |
| No journal, `syncfs` after each of the node's syncs | The same | 0 of 40 |
| A journal | The same | 0 of 40 |

Each loss was a whole log. A fifth extent moves a file's list of extents from its inode into a new block. The inode reached the disk first, so `e2fsck`
cleared the file, synced bytes included.

`syncfs` only shortens that moment. With no Shardroot: sync a file of four extents, call `syncfs`, write a fifth, let it be written back, and sync a
neighbour whose inode is in the same block. A cut then left 0 of the 16,384 synced bytes, and all of them with a journal. So saved bytes are at risk
from a later write, before any sync of it, and no order of syncs helps. `syncfs` would also write every shard's log for each commit, against promise 4.

A refusal was not made the default there. Whole machines have such a root, the one that runs this project's checks among them.

**Cost.** A node on ext4 with `fast_commit` does not start until the feature is off or the flag is given. The counters move only at a mount's first sync,
so a cleanly closed store on a fresh mount still opens. Moving them takes a write, which such an open must not make. Looking again after the first commit was not built:
that commit is saved by then, and it would stop a running node where the next open refuses it anyway.

Known issue: on ext4 with no journal a power loss can take saved commits, and the node only warns. `fast_commit` is refused, but goes unseen until a mount's first sync, so a node may start there and be refused at its next open. Use `tune2fs -O has_journal,^fast_commit`.

Expected to fail: lose/saves-on-ext4-with-no-journal
