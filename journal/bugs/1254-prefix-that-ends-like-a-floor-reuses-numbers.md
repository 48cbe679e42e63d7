# 1254. REGRESSION from 1168's fix: a caller's prefix that ends in `!floor-` uses numbers again

Status: fixed
Found by: the tester of the fixes of identities and numbers

**Promise.** P24, and modelling.md: `append` counts on from the highest that the prefix has had, even if that key is deleted.

**Trigger.** In a plain store, put `hotel!floor-…050`, append, delete both, and append on. No document reserves that ending. It is an unlikely name.

**Seen.** `…051` is used twice, in 2 of 2 runs on 3239b04d. It holds on fd5f8b51, and with `hotel/floor-`.

**Cause.** `Numbers::put` takes any key whose prefix ends in `NUMBER_FLOOR` for the mover's marker, so it does not remember that prefix. By reading, such a put also raises the floor of the shard's other tenants. The marker needs a form that no caller can write, or a check of the whole key.

**Fix.** That of 1168 was undone, so 1168 is open again.

**Test.** The script.

**Cost.** None beyond that bug.
