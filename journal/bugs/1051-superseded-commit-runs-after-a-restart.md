# 1051. A commit that was refused as superseded runs after a restart (FAILS testing/tenants now and then)

Status: open
Found by: the tester of the last record

**Promise.** The refusal says "send it as a new commit". guarantees.md:63 admits that a bare identity's repeat may run "unless a later record has noted its number". By its letter that covers this, but here no record ever notes it, however many follow.
**Trigger.** One name mixes both kinds of identity, as the upgrade steps now lead to. Number 2 has `born`, and conflicts. Bare number 1 is refused. After a restart or an election number 1 is saved.
**Seen.** testing/tenants seed 3, "a failed commit never appears": refused at 7981, an election at 8010, saved at 8015. Script 2 of 2; control holds 2 of 2. It also holds if number 2 is saved, or is a bare empty commit (1 each).
**Cause.** `order/round.rs:277`: `is_void && id.born.is_none()`. A void commit with `born` raises the name's highest number in memory, and is never listed.
**Fix to try.** Note it too, or note the number when a bare identity is refused as superseded. Separate names for the two kinds in testing/tenants would hide it, so I did not do that.

Expected to fail: wrong/superseded-commit-runs-after-a-restart
