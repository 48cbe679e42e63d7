# What a loaded timer counts from

A dump has the time that each timer had left. Counted from each put, every load started it again, and so brought back keys that had expired (1858). `load` could not tell such a key from one that it had never put.

## The options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Count from the dump's date | It compares two machines' wall clocks, and a fast one would drop messages early |
| Put the source's clock in the dump, and ask the source | The source may be gone, or in another cluster |
| Take a missing key as expired if later keys of the dump are there | It is a guess. With `--overwrite` into a live group, it would leave out a message that the restore was meant to bring back |
| Number the load's commits under an identity, and skip timed keys below the highest | Receipts outlast `erase` and have no time, so the recipe that erases and then loads would lose those keys |
| The same with idempotency keys | They also last only eleven minutes |
| **Record when the dump's first load began, on the group's clock** | Chosen |

A dump's moment is before its first load, and that clock never gains. So no key goes before its first deadline.

The record was first thought too dear, as it had to move with the group and end with an erasure. But a key of the position, with no name, moves already. And it should outlast an erasure: the recipe for a restore erases before each try.

The first guess at a dump's identity was its first line. That would lose data: two dumps of one root have the same, and the later has less time left, so its timers would go early. The digest therefore has the first running timer too, with its time as written.

The time is counted on while the load runs, and a key is judged after it has been read. Otherwise one that expired during the rerun would come back.

The new call was at first denied to a certificate that is limited to groups, as any unlisted call is. It now needs the right to write its group.

## Limits

- Lines with no first line have no identity, and count from their commits. They may be an import whose timers are meant to start then.
- Below level 6 nothing is recorded, and timers count from their commits.
- A position keeps 1,024 records, since they count toward no quota.
- `load` learns the time late by one reply's delay. A key that the first load put within that delay of its start, and that expires just as a rerun reads it, could come back for a second. This was not seen.
