# 248. An old disk that had stood down stayed trusted, and elected a lagging member

Status: fixed
Found by: the tester of the membership's fixes

**How it showed.** A snapshot from a growth elected itself, heard a member and stood down. That member had lagged, and won with its vote, without the
third node. 100 saved commits were left only on that one.

**Cause.** Winning makes a node trusted. That was taken back only if the rival's commit was of no later term than its own.

**Fix.** A node that has won on its own disk's word closes and starts again, untrusted, when it hears of a commit that it lacks or is asked to vote
for a longer log. That ends once it has followed another leader that compared its log. A store that was adopted while open is exempt.

**Test.** `old_logs::one_that_has_led_casts_no_trusted_vote_for_a_member_that_lags`: without the fix the lagging member was elected. The reproduction
holds.

**What failed.** Nothing was tried before this.

**Cost.** A rightful leader that won so, and is later deposed while it is paused or cut off, may close its store for a second, and then needs every
other voter to be vouched for.

**Since.** An old disk [no longer leads](../control/catalogue.md), so this fix is gone. `old_logs::an_old_disk_of_a_sole_voter_never_leads` and its neighbours replace its test.
