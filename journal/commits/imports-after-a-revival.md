# Imports after a revival

**Problem.** A revival shifts the numbers that its copy knows. If an import was lost too and is made again, its appends count on from the same id, and get the lost ones' keys (bug 1748).
So the first append after an import must skip by something that differs after each revival. But a log has an append as a plain put, so nothing said which numbers were imported.

| Option | Why not, or why |
|---|---|
| Raise the prefix when a key is put | Each edit of an appended message would skip again, and soon pass what a revival shifts by. Imports would pay too |
| Skip at every append | The same, sooner |
| Give each revival a residue of the numbers | No state, but an import falls in it by chance, and the keys do not rise |
| A key for each prefix, in the copy's first shard | Every such append would write a second shard |
| **A shadow among the shard's numbers** | Markers, moves and shifts exist already. Chosen |

Only the last was built.

**How far.** The store does not know its range's `revived`, and a partition that is added later has no record of any leap. The `seq` is above every leap that matters, so the skip is a part of that.
A sixteenth, as for shifts, was the first choice. On paper it fails twice: two skips in a lost history would pass the next revival's shift, and an id just above the `seq` would skip past the next leap. A 4,096th gains over 2^24 with each revival, and stays below a shift until the `seq` is 2^44.

**Left open.** An id within a 4,096th below a revival's new `seq` may still get keys that sort below lost ones. They are not the same keys.
