# 1843. The manual's way to expire one lane spares keys that were loaded

Status: open
Found by: the tester of the operator's tools

**Trigger.** Plain use. A group is imported with ages, or goes through the recipe for one group. The application then expires one conversation as `docs/building/retention.md` says.

**How it showed.** 2 of 2. `dump` gives the key an age of 8 s. The delete for 5 s is saved, and the key stays. Control, with no load: it goes. So an imported message stays for a whole further term. None goes early.

**Cause.** A loaded key has a new version, and its age is only in a load's record (`crates/groups/src/loads.rs`). `seq_older_than` and `before_seq` go by versions alone.

**Fix** (not tried). Give `delete_range` an age, which the leader judges by `KeyAges`, as `find_loaded` does for rules. Or let a rule name a lane.

Either adds to the interface of each client. No `seq` can stand for the age: a loaded key's version is above those of younger keys, and `before_seq` must go on sparing later writes.

**Elsewhere.** The operation `expire`, and a plain partition's loads.

**Test.** `promise/expiry-of-one-lane-spares-loaded-keys`, which is expected to fail.
