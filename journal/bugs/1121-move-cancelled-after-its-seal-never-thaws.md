# 1121. A move that is cancelled after its seal leaves its groups unserved (NEW with e1dab39e, the fix of 1070)

Status: open
Found by: the tester of the fixes of letters

**Promise.** The source of a cancelled move serves again, and a pool heals by itself.
**Trigger.** Any cancel between a seal and its take: `--cancel`, or an operator's move that overrules the controller's.
**Seen.** b2: still sealed 30 s after the cancel, 2 of 2. `control` holds, and so does ci2 (1 each). It is the failure of `testing/tenants --seed 3`: partition 0 has the seal at version 21545 and `t/1` = 21545 (saved at 21618), and partition 1 has `m/455245e01e50bbcd` = Cancelled("an operator's move came first").
**Cause.** groups/src/keeper.rs: `Stage::Copying` is now `Fate::Pending`, which `thaw_for` passes over in `Ok(_) => {}`. So `decide_seals` saves `t/TARGET` before the take, and nobody asks again. `vouch` (1087) and expiry trust that record too.
**Fix.** `Ok(Some(Fate::Waits | Fate::Pending)) | Err(_) => waits = true`, and no wildcard arm.

Expected to fail: stuck/move-cancelled-after-its-seal-never-thaws
