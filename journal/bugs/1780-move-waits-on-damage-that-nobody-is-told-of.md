# 1780. A move waits on damage in its source's history, and nothing repairs it

Status: fixed
Found by: the tester of the pool

**Trigger.** During a move, 64 bytes of a recent commit go bad in the commit log of the source's leader. The mover has yet to read it. The other two copies are sound.

**How it showed.** 2 of 2, and twice in an earlier form. The move neither ends nor is cancelled in 60 s. The target logs "a move waits: commits is damaged" five times a second. `cluster status` says healthy. The control holds.

**Cause.** A mover reads its source's history through an observer, whose errors the store was never told of. So the leader went on leading, and the mover retried.

**Fix.** The damage is reported. The leader then hands over to a sound copy, where the move goes on, and is repaired. With no other copy the move is cancelled, and names the damage.
A move, or a sealed range, that has waited five seconds for any cause is now a warning in `cluster status`.

**Test.** `stuck/move-waits-on-damage-that-nobody-is-told-of`, and the test of `crates/server/src/cluster/waits.rs`.

**Cost.** None.
