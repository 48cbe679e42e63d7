# 1115. A commit that was called a conflict, or refused, runs after a restart (1037 and 1051 by another way in)

Status: open
Found by: the tester of the fixes of identities

**Promise.** guarantees.md: refused means "no crash, restart or election can bring it back". 1037's entry: "a commit that was called a conflict or refused never runs".
**Trigger.** A bare identity's `add` fails: Unknown. The caller does what clients.md says ("The identity in `Unknown` gets the verdict at once"), and gets Conflict. With `refused`, 1051's case, it gets Refused.
The node is killed and started, another caller writes, and the recorded bare identity is replayed. It is saved over the later value. (clients.md warns that an *unknown* commit sent under its first identity may apply late, but this one had a verdict.)
**Seen.** Every run, see results; `control` (no restart) holds.
**Cause.** `outcome.rs::proven` takes the look-up's `born` as proof, though the attempt that made the verdict had none and no record lists the number. The verdict could remember that it was unborn.
The simulators now get their verdicts this very way (`Tenant::settle`, `Cluster::find_out`).

Expected to fail: lose/looked-up-conflict-runs-after-a-restart
