# 294. A returning member gave an emptied spare its former seat

Status: fixed
Found by: the tester of the core

**How it showed.** A member that had missed a replacement came back. The replaced machine, by then a blank spare, took its old seat, and a later
`replace` onto it failed with "the id has been used".

**Cause.** That of 291.

**Fix.** That of 291.

**Test.** `fleet::seats::a_node_that_missed_a_replacement_leaves_the_former_members_machine_alone`: without the fix the spare had a seat. The
reproduction held five times in a row.

**What failed.** Nothing was tried before this.

**Cost.** See 291.
