# 1780. A move waits on damage in its source's history, and nothing repairs it

Status: open
Found by: the tester of the pool

**Trigger.** During a move, 64 bytes of a recent commit go bad in the commit log of the source's leader. The mover has yet to read it. The other two copies are sound.

**How it showed.** 2 of 2, and twice in an earlier form. The move neither ends nor is cancelled in 60 s. The target logs "a move waits: commits is damaged" five times a second. `cluster status` says healthy. The control holds.

**Cause.** `Host::changes` in `crates/groups/src/host.rs` reads through an observer of its own. `answer_call` in `crates/server/src/pool/calls.rs` never calls `report_damage`, as `read_history` does, and asks no other copy. It also answers `Ask::Damaged` with none, since "a peer will repair them". So the mover retries.

**Fix** (not tried). Report the damage, and relay the read or cancel.

**Elsewhere.** Each retry renews the claim on that history. If the range is already sealed, its requests should wait too.

**Test.** `stuck/move-waits-on-damage-that-nobody-is-told-of`, which is expected to fail.
