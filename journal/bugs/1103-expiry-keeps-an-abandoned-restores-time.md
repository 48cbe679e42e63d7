# 1103. An expiry makes an abandoned restore's time the newest backup (1066 by another way)

Status: open
Found by: the tester of the fixes of recoveries

**Promise.** A restore never falls back to an older backup by itself.
**Trigger.** 1066's steps on a plain cluster that has a retention rule. No client commits.
**Seen.** The second restore, with no `--at`, exits 0 with ['old', 'new'], 2 of 2. The control, with no rule, holds.
**Cause.** `check_restore_stands` takes `head.seq > intent.seq` for a caller's commit. The node's own expiry raises it too.

Expected to fail: lose/expiry-keeps-an-abandoned-restores-time
