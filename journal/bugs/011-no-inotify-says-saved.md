# 11. With no inotify queue left, a node said saved after its commit log was removed

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** As the 129th watcher of its user, a node gave 20 of 20 receipts after its segments were removed.

**Cause.** With no queue the watch looked only at `lock`.

**Fix.** `disk/census.rs` stands in for the queue. It knows the inode behind each of the store's names, follows the store's own changes,
and after each record's sync goes through the folders whose change time has moved or is too recent to trust. Link counts alone
would have missed moves, and every file that is not being written.

**Test.** `the_same_holds_without_inotify` in `crates/store/tests/directory.rs` removes, moves and replaces each part of a store, and
`without_inotify_a_store_knows_its_own_changes_and_notices_a_copy_over_it` checks the other side. Both fail with the census ignored.
`lose/no-inotify-says-saved` holds.

**Cost.** None with inotify. Without it, a `statx` for each file of a folder that changed lately, at each sync. A folder of over 1,024 files
is gone through less often, at most once in 20 µs for each further file, so a loss there is noticed that much later. Speed was not measured.
