# 1953. A plain `load` that is refused, and puts no key, makes a replayed commit's letter vanish

Status: fixed
Found by: a tester of the fixes

**How it showed.** A keyed commit sends a letter, and both groups are restored to before it. A `load` of the receiver's later dump, with no `--overwrite`, is refused at its first commit. The replay is saved anew, and its letter is dropped. Its fixer found the same after a plain load that succeeds, of a dump of another lane (`part`).

**Cause.** The fix of 1931 brought the letters' stubs back before any key was compared, so the courier took the replay's letter for a retry.

**Fix.** A plain load walks the spans twice. Before its first commit it only puts records in doubt, which is right however far it gets. After its last (`Later::Stayed`) it brings back the stubs, and deletes the note of the last restore. A dump with `--lane` or `--prefix` now says `partial` in its first line, and gets no second walk.

One walk at the end was weighed. A load that fails halfway would then let a repeat apply twice, as in 1931.

**What stays.** If a plain load stops after it has put a letter's keys, and the letter is replayed before the load is finished, it applies twice. The manual says to finish it first. Dumps of a part are [bug 1956](1956-load-of-part-of-a-group-counts-all-its-letters.md).

**Test.** Script in CI: lose/refused-plain-load-drops-a-replayed-letter, also with `part`, which both failed before, and with `succeeds`.

**Cost.** One more request for a plain load of a group's own dump, a field in `TakeBackRequest`, and one in a dump's first line.
