# 963. One groups rule stops other groups expiry

Status: open
Found by: the tester of retention

**P78, P208, P209.** Plain use, with no fault.

**Trigger:** one group puts the same `set_retention` in each commit, at up to 1,000 a second.

**Seen:** 25 s into rules of 2 s, of 40 other groups 13 to 15 kept a key under their own rule, and 17 under the pool's, in 3 of 3 runs. That is far more than one range's share.

**Control:** the same puts, with the rule set once. All keys went in 3 s.

**Cause, from reading:** `rules::change` moves the copy's mark even for an equal rule, so that copy's expiry conflicts. `slice` in crates/server/src/pool/expiry.rs stops at the first failed commit, and drops the rest with the whole `Term`. The next `Expirer` starts at turn 0, and fails at the same copy. Later copies get no turn.

**The finder's proposal:** on a conflict drop only that sweep, and go on. Make each expiry depend on its own rule's value.

**Elsewhere:** any lasting error in one copy, in `Expirer::find`.

Expected to fail: promise/one-groups-rule-stops-other-groups-expiry
