# A directory that changes under its writer

## The problem

Three scripts against the first release lost data or stopped a node, with nothing but `rm`, `mv` and `sudo`:

- With `lock` removed as stale, a second writer got in, and both said saved at one `seq`.
- A node whose directory was moved aside went on opening files by path, inside the store that was restored in its place.
- `compact` as root left files that the owner's node could not write.

The first two are one kind. A descriptor outlives its name, so a sync succeeds on a file that no restart will find. A path
outlives its directory, so a write lands in another store. We needed both answers: never reach another store, and notice.

## Never reaching another store

A writer opens its directory once, and its four subdirectories too, and uses `openat` from then on. Observers still go by
path, because they must notice a swap.

A descriptor is not enough for a mount point that is emptied and restored into, since the directory is the same one. So the
inode of `lock` stands for the store, and a change at the top level first checks it. The claim lasts as long as the `Disk`
does, not the open store: a replica opens its store again after each failure, and would have taken the restored one.

## Noticing

| Option | Why not, or why |
|---|---|
| `fstat` the segment after its sync, and look at its link count | Misses a move, and every other file |
| `stat` the segment's path | Sees the directory and the commit log, and no log, table or manifest |
| Compare each directory's change time | The store's own flushes change it all the time |
| List all files now and then | Visits every shard, and says saved until the next pass |
| inotify on the five directories, and one `stat` of `lock` by path | Chosen. inotify sees every file, and the `stat` sees what it cannot: a parent that moved, a changed link, a mount on top |

The kernel queues a report before `unlink` returns, so no thread is needed. The sync stage reads the queue after each sync, and
the tick does for an idle store. The store's own removals are listed while they run, and their reports dropped.

In a loop of a million on a busy virtual machine, reading the empty queue took 0.4 µs, and the `stat` 1.1 to 1.4 µs. Closing the
queue took 1 ms once and 14 ms once, which a store pays when it closes.

A disturbed store writes nothing more, not even to void its last records, since the files may be another writer's by then. So the
commits in flight end unknown. A replica opens its store again and repairs it, or exits if the claim is lost.

That was too much when only `lock` had gone. With no last checkpoint nothing on disk said that the last root had been returned, so `dump`
lacked a saved key until the next commit. It showed in 12 to 43% of a script's runs, when the tick noticed before a commit did. The
watermark still keeps other writers out in that case, so the store saves no more commits but makes its last checkpoint.

A user gets 128 inotify queues by default. Refusing to start without one would let any process of that user block a restart, and would
cap a machine's nodes. Such a store keeps its descriptors and the `stat`, and `status` says what it lacks.

Bytes overwritten in place are damage, which checksums find. Watching writes would report each of our own. A whole store that is
copied over a live one is caught all the same, because the copy truncates `lock`.

## The second writer

A lock on the directory itself cannot be removed, but any reader can take it, and so block a restart. The same goes for a name in the
abstract socket namespace. The watermark already has what is needed: only a writer can hold an exclusive lock on it. A starting
writer now asks. If both files are removed, a second writer does get in, and the first stops at its next look.

## Root

Giving new files to the directory's owner leaves root's file behind if the command is killed in between, and lets the owner steer root's
`chown` with a link. Refusing has neither fault. The owner of `lock` counts before the directory's, so a container that already keeps a store
as root in a user's folder goes on.

## The map

The map was read from its file at each use, so that a node's memory would not depend on the fleet. That put a read on the network's thread,
and made any read error an empty map, which was then written back. A map is an address, a zone and an id for each node, so it is now
kept in memory and read once. An error then stops the start. Only a wrong hash counts as empty, since gossip can mend that and a retry cannot.
