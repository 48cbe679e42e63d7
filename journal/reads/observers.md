# Observers

The timings in this entry come from a 32-core machine that was busy with other work (load average near 50), so
they give CPU time where it matters. The alternatives are in `observers.patch`, which applies to a211922 and
picks one with `TRY=bodies`, `copies` or `descriptors`.

## Following roots

The plan was one `Layout`, advanced record by record. It keeps a catalog and a list of every carried copy since
the checkpoint, which came to 100 MB after 15 s at 25,000 commits/s. Someone who wants only the root needs
neither. With a live node the follower therefore keeps one position and walks record headers to the watermark's
`seq`. Only a directory with no node goes through `Layout`, once.

| `observe --follow` for 10 s at 25,000 commits/s | CPU | Memory |
|---|---|---|
| Decode every record | 0.22 s | 20 MB |
| Headers, and the last record's body (chosen) | 0.18 s | 20 MB |

I expected a much larger gap. At this rate a poll finds two or three records, and waking up costs more than
reading them. Headers stayed because their cost does not grow with the size of commits.

## Where a shard's log is read from

The node reads an unsynced tail from the commit log's copies, since the shard's file may have lost it. An observer
could do the same, with one read for each batch. Or it can read the shard's file once, check it against the
shard's root, and turn to the copies only if that fails.

| | Copies | File, checked against the root (chosen) |
|---|---|---|
| First `get` on the hottest shard, 14 s after a checkpoint | 0.42 s, 98 MB | 0.14 s, 22 MB |
| `dump` of that store after `kill -9`, CPU | 2.9 and 3.2 s, 225 MB | 2.2 and 2.6 s, 143 to 156 MB |

Hashing every entry is cheaper than finding its copy. It also means that an unflushed value is checked against the
root that it is shown under, which no checksum can do when the directory is swapped.

## No cache of descriptors

An open file keeps its space after the node removes it, so a reader that hangs with 512 tables open holds space
that no cap can see. The node could truncate files when it ends a pin, but that would destroy a copy made with hard
links. So an observer opens a file for each block. A dump of 4 GB took 2.8 to 3.1 s of system time that way and
1.4 s with a cache, out of 19 to 25 s in all. For the same reason a plain read pins only while it runs.

## A pin says which root it needs

The first pin held every log and segment written after its manifest, because the node could not know which root
the reader wanted. I first thought that only the cap mattered. But the standard load writes about 30 MB/s of
those, or 100 GB an hour, so a dump of 2 TB would have met a cap of 10% before it finished.

Now the lock covers one byte for each `seq`, and the reader unlocks all above its root. The node finds the end by
bisection with try-locks. Two things followed. A reader must check that its manifest is still the newest, not just
that it exists, or it could join a pin that has already shrunk. And pinned segments must be able to stay behind a
gap while history moves on. In the simulator a snapshot now outlives writes of ten times the cap.

## Telling an older copy from the original

Store id and epoch are the same in a copy, and so can be the manifest and the `seq`. What differs is the node: its
run number in the watermark changes. So an idle poll is one open and four lock queries, and only a new run makes the
follower search the log for the root that it last showed. If history has dropped that root, a higher `seq` is
accepted, unless the directory was once seen to lack it. A replica that is merely behind gets the benefit of the
doubt, since it catches up from an image that has no history.

With no node there is no run number, and I assumed that the manifest's hash would do. The cluster simulation found
a copy with the same manifest and a shorter log, which reads then called damaged. Each such poll now also looks for
the last record.

## What the tests found

- An expired segment kept its number while it waited to be reused, after the shard logs that it named were gone. A
  feed that started there reported damage instead of `too_old`. It now loses its number first.
- After a crash, the first commit made observers fresh only at the next tick, so `put` and then `dump` could fail.
- A feed discarded its work whenever the node restarted during a call, and random faults starved it. It is enough
  that the root is still in the directory afterwards.
- `observe --follow` exited with "damaged" while a real replica's directory was being emptied for a replacement. An
  observer that has a root now keeps it and says `unreadable`.

To see whether the tests can fail, I removed 18 guards one at a time. Thirteen removals were caught. The five that
were not were all races of a few system calls, or the root check above; each now has a test that catches it.
