# 1480. An interrupted `retention set` landed behind a later command that changed nothing (the rest of 1315)

Status: fixed
Found by: the tester of the fixes of 0.5.0's losses

**How it showed.** `retention set --after 1s` was interrupted while the network was down. `retention remove` then said that there was no such rule. TCP sent the first commit again, and saved keys were deleted, in 4 runs of 4.
With `--groups`, setting the rule's old age again did not shut out a call that a proxy held, in 3 of 3.

**Cause.** Both later commands had nothing to change, so they wrote nothing, and only a write shuts out an earlier command.

**Fix.** The special cases are gone. A removal is always sent, and each call for the pool's rules makes an edition.

**Test.** `a_change_for_an_earlier_edition_undoes_no_later_one`, and the script `lose/interrupted-pool-rule-undoes-a-later-one`. Script in CI: lose/interrupted-rule-lands-after-its-removal

**Cost.** A `retention` command that changes nothing writes one small commit, or one in each partition with `--groups`.
