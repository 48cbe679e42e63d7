# 484. A prompt rerun of `add-replicas` was refused

Status: fixed
Found by: the tester of the operator's tools
Last fix tried by: the tester of the last fixes, who ran it

**How it showed.** A rerun that began while the node was still enrolling failed with "the partition already has other members". The growth went on. Release 0.2.0 has it too.

**Cause.** The rerun saw one node, and drew new ids for the same two addresses. The node knows a repeat only by its ids.

**Fix.** After a refusal the command asks the node for its members, and waits for the growth if they have both addresses.

**Test.** The case `rerun` of 483's script, which fails without the fix. The tester's script exits 0 five times of five.

**What failed.** The first fix surveyed the partition again. It passed that case, and failed the tester's script five times of five: a survey takes members only from a leader,
and on a slow disk the node refuses before it says that it leads. No test in CI forces that order.

**Cost.** One more call after a refusal.
