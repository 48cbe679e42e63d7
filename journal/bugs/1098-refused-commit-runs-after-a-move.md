# 1098. A refused commit is saved when it is repeated after a move, over a later value

Status: open
Found by: the tester of a pool on bad disks

**Promise.** guarantees.md: a refused commit is not applied. The exception for an identity with no `born` names only "a restart or an election". P119: a move keeps receipts. It is a new way into the family of 1037 and 1051, and the balancer's moves need no fault.

**Trigger.** `disk_full` refuses a commit under the caller's own identity, with no `born`. The group moves. Another commit writes the key. The first is repeated.

**Seen.** The repeat is saved, and replaces the later value. 3 of 3. With no move it is refused again. A storm of the patched build gave the lead.

**Cause (by reading).** `Round::decide` (store/src/pipeline/order/round.rs) notes a number as used only for conflicts, invalid and unchanged commits. A refusal's number is only in the sequencer's memory. The move hands over its verdict, but `recognize` at the target goes by the client's highest number.

Expected to fail: wrong/refused-commit-runs-after-a-move
