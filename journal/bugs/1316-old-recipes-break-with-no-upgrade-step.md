# 1316. Three recipes of 0.4.0 broke with no step in the changelog

Status: fixed
Found by: the tester of 0.5.0

**Promise.** What follows the manual of 0.4.0 goes on working, unless the changelog gives a step.

**Seen.** On 0.5.0, 2 of 2. `dump && erase && load` leaves the group empty while a follower is down. `dump --sealed` of a restored store fails if the group had lately sent a letter. `dump --from` fails for a group with no keys.

**Cause.** Bugs 1230, 1246 and 902 were settled by a new recipe or a refusal, with no step for those who have the old text in a script.

**Fix.** Each has its line under "To upgrade from 0.4.0". The first also works again: since a compaction is [in the log](../groups/ordered-compactions.md), `erase` exits with 0 beside a copy that is down. It still exits with 1 if a whole partition is down or a move outlasts its timeout, so the step stands. The other two refusals prevent losses, and stay.

Every line of a code block that differs between the manuals of 0.4.0 and 0.5.0 was then compared with the steps. The others are `identity()` and `--off`, which had theirs.

**Test.** `promise/old-recipes-break-with-no-upgrade-step`.

**Cost.** None.
