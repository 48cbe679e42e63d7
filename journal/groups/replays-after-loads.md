# Whether a replayed letter applies, after a load

## The problem

A sender that is restored replays its commits, and their letters come again. Each must apply only if its receiver has lost the first. A stub says that a letter once came, and `load` used to delete stubs and bring them back by the dump's `seq` alone.
That is right only for a whole dump in an empty group. Each rule for the other loads was a guess, and the patches for [1931](../bugs/1931-restore-to-a-moment-of-doubt-lets-a-repeat-apply-twice.md) and [1953](../bugs/1953-refused-plain-load-drops-a-replayed-letter.md) moved the mistake between losses and doubles (1956, 1965 and 1966).

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A stub names the keys that its letter wrote | Every keyed letter pays for a rare case. Hashes of keys would outlast an erasure, and the stubs of 0.6.0 have none |
| Any load but the simple one puts stubs in doubt | It is safe, but sets aside letters in lanes that the load never touched, and after a load that was refused |
| Compare the letter's values with the keys | It cannot see an `add`, and a later edit looks like a loss |
| **Each load records what it did, and stubs never change** | A replay has the first letter's operations, so the stub need not |

## The design

A load records its dump's `seq`, what the dump covers, and whether the group was empty. At its end it adds the lanes that it wrote and the `seq`s of its commits. A courier that meets a stub asks, for each operation: was its effect there before the last load, was it in that dump, and which of the two has the key now? The first two are the same question at an earlier `seq`. For the third, the key's version shows whether the load wrote it or left it.

If all of a letter's effects are there, it is dropped. If none is, it applies. Otherwise it goes to `undelivered/` with the reason. Its sender has its receipt by then, so nothing can tell that caller *unknown*.

Three more faults went with the old design, all found by reading:

- A dropped replay rewrote its stub, so a restore to just before that deleted the stub of a letter that stayed. A replay now keeps the `seq`s at which its letter has applied.
- A deleted stub could be brought back for only eleven minutes.
- A sender noted only its last restore. It now has the same records.

## What the model showed

The seeded test gives each letter effects of its own, in two lanes, and mixes replays with whole, one-lane, one-prefix and unlabelled dumps, loaded plainly or over the group, erased first or not, refused or killed. In 150 seeds, 432 replays applied, 1,435 letters changed nothing and 946 were set aside. That share is high because most of its loads are partial, and its letters span lanes. After only whole dumps into the empty group, none may be set aside.

## Costs and limits

- A letter with no stub pays nothing. A replay travels alone, with one more read, and one for each key that it names if a load came in between.
- A load of a group's own dump saves two more commits, even if it is refused. Its record has under 100 bytes after the manual's recipe, and at most about 16 KB.
- A dump of 0.6.0 does not say that it is whole. After its load the group's own repeats are *unknown*, and a replayed letter that appends is set aside.
- Nothing is recorded for lines with no first line, for a limited certificate or at a leader of 0.6.0. The last two get a warning. A dump that was edited by hand, or is of a namesake in another cluster, is believed.
- If a partition goes back to a backup, its stubs go back too. A later dump that is loaded there does not bring them back, which is bug 2004.
