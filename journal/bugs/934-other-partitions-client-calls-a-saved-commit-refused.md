# 934. Other partitions client calls a saved commit refused

Status: open
Found by: the tester of stress

**Promise:** P333, P15.

**Trigger:** a Python commit to plain partition 1 ends as `Unknown` during a pause, and is saved. The caller looks it up on a client of partition 0. The manual says "on any client".

**Seen:** `Refused`, as `superseded`, with the advice "send it as a new commit", in 3 of 3 runs. The commit had applied, so a caller that obeys adds twice.

**Control:** a new client of partition 1 gives the receipt, 1 of 1.

**Cause, by reading:** `identity` (`python/native/src/answers.rs`) gives a plain partition's identity with no partition. The other store finds that `born` is not its fence, and refuses as if it could judge.

**The finder's proposal:** put the partition in the identity. Send the retry there, or reject it as invalid.

**Elsewhere:** TypeScript, through `Fault::Unknown` (`client/src/hosted.rs`). It was not tried.

Expected to fail: wrong/other-partitions-client-calls-a-saved-commit-refused
