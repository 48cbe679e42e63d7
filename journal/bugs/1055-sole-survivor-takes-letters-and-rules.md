# 1055. A sole survivor takes letters and rules

Status: fixed
Found by: a reading of what the fix of 1008 had left

**How it showed.** A partition that waited for a second copy took a letter, which reads then showed, and confirmed a rule of the pool. The letter's effect had one copy, and so has such a rule in a pool of one partition.

**Cause.** The fix of 1008 barred callers' commits, and the pool makes these two on their behalf.

**Fix.** The letter waits in its outbox, and the rule is refused. One that a client gives to another partition has copies there, and is taken.

**What failed.** The rule first waited too. A client then tried the lost nodes as well, and its timeout could name one of those in place of the cause.

**Test.** `groups::refusals::nor_does_it_take_a_letter_or_a_rule`, and `lose/sole-survivor-takes-letters-and-rules`.

**Not chosen.** To bar all of the pool's commits would stop reads, which need a reconcile, and the replacement of a catalogue's node by a spare. [The rest hold no caller's data](../testing/limits.md#what-a-sole-survivor-still-writes).

**Cost.** Letters to such a partition wait until a second node votes.
