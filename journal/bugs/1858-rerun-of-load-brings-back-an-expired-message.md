# 1858. A rerun of `load` brings back a message that has disappeared

Status: open
Found by: the tester of the clients

**How it showed.** A load put a message with a timer of 3 s, and was cut short. The timer deleted it. The load was run again, as its error advises, and the message could be read for another 3 s.

**Cause.** A dump has the time that each timer had left, and `load` counts that from its put. In a rerun, a key that expired looks like one that was never put. Any later load of the same dump does the same.

**Why it is open.** It needs a fact that nothing stores. These were weighed, and none was built:

- **Count from the dump's date.** That compares two machines' wall clocks, and a fast one would drop messages early.
- **Take a missing key as expired if later keys of the dump are there.** That is a guess. With `--overwrite` into a live group, it would leave out a message that the restore was meant to bring back.
- **Number the load's commits under an identity of the dump,** and skip timed keys below the highest. Receipts outlast `erase`, so the recipe that erases and then loads would lose those keys.
- **A record in the group of when this dump's first load began,** by the partition's clock. That is right, but it is a new kind of record, which must move with the group, end with an erasure, and wait for a level.

**Test.** `testing/reproductions/wrong/rerun-of-load-brings-back-an-expired-message.py`.
