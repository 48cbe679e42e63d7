# Cached or unsaved is not durable

A process that restarts on a machine that stayed up reads the page cache. After a failed sync, Linux keeps the pages, marks them clean
and never writes them. So anything that an open reads and then relies on must be written again, and not just synced. c3944fc did that
for records. A review found the same mistake in three more places, and a harder storm found one in observers.

| What an open believed | How it went wrong | Now |
|---|---|---|
| The term in `replica` | Its sync had failed. The node answered in a term that a power loss took back | The slot is written again and synced, and so is the directory |
| A blank tail behind a closed manifest | The voiding's sync had failed. Voided records came back behind a new one | A mark says that a voiding is unfinished |
| A leftover shard log is dead | The proof was an unsaved record. Its replacement used the name again, and the live log was removed | Only saved records count |
| An observer's root is in the log | It found the record by a search, behind one that eviction had taken, and reported damage | A root beyond the proven one must be reached through whole records |

The term goes back into its own slot. The other slot may hold the only durable term, and a torn write there would lose both.

## The blank tail

1. **Blank at every open.** One line, and tried first. It costs two punches and two syncs, and broke the test that opening, reading
   and closing a clean store writes nothing.
2. **Blank before the first record.** Not built. An unknown commit could still come back after a reopen had shown the store without it.
3. **A mark that lives as long as the cache.** Chosen. The doubt exists only while the cache does, so the mark needs no sync. It is the
   length of `watermark`, since a new file needs an inode, and voiding must work on a full disk. Commits that succeed never touch it.

Writing the mark showed one more case: an open whose own blanking fails leaves the same false picture.

## Observers

An observer could show only roots that are vouched for on this disk, and would then never lose one. But a snapshot of the durable root
includes unvouched records by definition, so the check was needed anyway. It runs only after a read has met damage.

## Read, and found sound

Manifests and segments take their names only after their contents are synced, and an open syncs their directories. Staged files do
too. A shard log's sync counts only through a handle that was open before the write. Table ids and segment numbers are never reused.

## Tests

`testing/cluster-sim/tests/cluster/cache.rs` has a story for each case, and each story has a planted bug. The one for c3944fc replaces
seed 30827, which any change to the storm would have turned into some other run.
