# 943. `erase` keeps waiting letters through a purge

Status: fixed
Found by: the tester of stated limits

**How it showed.** About 1,990 of 2,000 messages that were sent before `erase` and a purge then appeared in the erased group.

**Cause.** Neither command looked at any outbox.

**Fix.** Both ask every partition until the replies cover every position with no earlier letter from or to the group. Kept letters are deleted once they are secured, and their shards compacted. See [the design](../groups/kept-letters.md).

**Test.** `an_erasure_and_a_purge_fail_while_letters_wait`, `a_purge_takes_a_deleted_value_from_the_letter_that_brought_it`.

**Cost.** `erase` exits with 1 while any pooled partition is down, though it deletes the keys.
