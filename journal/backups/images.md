# Images: one way to copy a store

Restore and a replica's catch-up looked like two features. Both take the state at one root from somewhere slow,
must survive interruption, and must never leave a mix of two states. So there is one module, and a restore is a
catch-up into an empty directory, followed by a new epoch.

## The swap

The hard part is the log files. A log is named by its first `seq`, so the new store often needs a name that the old
one is using. Three ways were thought through, and only the last was built:

| Way | Why not |
|---|---|
| Build a new directory and swap the two | Copies or links every kept file, cannot be done when the directory is a mount point, and ends every pin |
| Cut the old store back to its returned root, then add files | A crash in between has dropped entries that the replica acknowledged, with nothing in their place. It also needs the old store to open, and damage is one reason to be here |
| Stage, write one decision file, and roll forward at open | Costs one call in `open` |

Rolling forward renames new logs over old ones while observers read them. That is safe for a reason that took a while
to see: a shard's entries are the same bytes on every replica, and a file's name fixes its first entry. So the old
file's returned bytes are a prefix of the new file. It holds only if the new file runs to the image's root, which is
why a changed log always becomes one file.

Tables get new ids, because observers cache blocks by id.

## Fetching only what is newer

The first plan was to compare shard roots and fetch the shards that differ. Under load every shard differs within
seconds, and replicas compact independently, so their tables have no hashes in common. Taken literally, a replica
that was away for two hours would fetch all of its 2 TB.

So a differing shard keeps its own data where it can. If the peer's log reaches back far enough, it fetches the
missing entries; it can compute their offset from its own copy. Otherwise it keeps its own tables and lays the peer's
newer runs over them, unless the peer has since dropped deletes that the old tables still need. In the test, a
replica that lacks 30 of 640 commits of 1 kB fetches under 60 kB this way.

No root covers tables, so a mix of two replicas' tables cannot be checked afterward. It is allowed only when both
logs have the same term at the destination's last index, which by Raft's log matching makes one a prefix of the other.

## What the tests found

A fault at each disk call, times four kinds of fault and three kinds of power loss, found one real bug at once. The
new commit log's three segments were made with one directory sync. A power loss could keep the third and lose the
first, and the *old* store then had a gap in its log and would not open. They are now synced one by one.

Reading `open` showed two more before any test did: it removed replaced logs and the old log's segments at once,
though a pinned reader might need them. They now wait for pins like any other dead file.

Five bugs were planted:

| Planted | Caught |
|---|---|
| Overlay tables although the peer has dropped deletes | Yes |
| Do not sync a staged table | Yes |
| Do not sync the directories after the renames | Yes |
| Keep an equal shard whose bytes lie only in the old commit log | **No**, at first |
| Carry out a decision again that a crash brought back | No |

The fourth showed a hole in the test. To control what each replica had returned, it zeroed that field in the batches,
so a crashed replica never had returned records past its checkpoint. With the field filled in as a leader would, it is
caught. The fifth only writes an old manifest again with the same bytes. The guard stays, since later manifests share
that one's pages.

The random test (any lag, any compaction, closed or crashed) runs 150 seeds. It passed 4,000 both before and after
that hole was closed, which shows how little a seed count says.
