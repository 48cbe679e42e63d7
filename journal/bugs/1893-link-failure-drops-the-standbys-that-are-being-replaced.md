# 1893. A failure of the link dropped healthy standbys that were being replaced

Status: fixed
Found by: the tester of the regions' fixes

**How it showed.** The link failed for 15 s during a slow replacement of all three. None was a member afterward, so the region could not take over.

**Cause.** The first fix of [1814](1814-replace-drops-a-standby-before-the-new-one-has-a-copy.md) dropped a leaving standby that was away, as all are while the link is down.

**Fix.** One that is away goes only if two of those that stay keep pace, which is what a takeover needs.

**Test.** `a_standby_stays_until_its_successor_keeps_pace_or_two_others_outlive_it`.

**Cost.** A dead standby may stay a member until its successor has its copy.
