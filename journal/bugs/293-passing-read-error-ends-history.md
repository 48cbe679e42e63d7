# 293. A read error that passed ended the feed's history on all three copies

Status: fixed
Found by: the tester of the core

**How it showed.** The three nodes' tables gave EIO for under 2 s, and no byte changed. Each node then took an image, so none had any history, and a
cursor that was 25 s old got `too_old`.

**Cause.** The fix of bug 54 calls such an error damage within milliseconds, and its callers acted on damage for good.

**Fix.** A replica tells files that it could not read from wrong bytes. Just before their repair it reads them again, and if that works it only
opens its store again. Errors that return within a minute are repaired after all.

Every other place that acts on damage was read for the same mistake. These had it, besides those of bugs 285, 320, 321, 322 and 367:

- A leader that could not read its history sent the follower for an image. It now tries for 10 s first.
- A backup went on without that history, which left a gap. It now tries for 10 s first.
- An open that could not read the oldest segment's first header let all of history expire. It now keeps it (bug 358).
- `status` went on naming the file. A store now reads it again every minute.

**Test.** In the cluster's simulator, `unreadable::a_read_error_that_has_passed_on_all_copies_costs_none_its_history` and
`a_follower_waits_for_history_that_its_leader_cannot_read_but_not_for_ever`; the first two tests of `unreadable` in the simulator's `store` suite; and
`unreadable::a_read_error_that_passes_leaves_no_gap_in_the_backups`. Each fails without its part of the fix.
`a_read_error_that_lasts_or_soon_returns_is_repaired` guards the other side. `promise/passing-read-error-ends-all-history` holds, with no image taken.

**What failed.** Spreading the tries of each read over seconds was weighed and not built. It would slow every read of a real bad sector, and only move the limit.

**Cost.** Such a replica still closes its store once, and a leader hands over. See also bug 360.
A replica that the partition cannot spare counts as damaged until it can be spared, or restarts.
