# 555. A member that was replaced while it was cut off led among former members

Status: fixed
Found by: putting the catalogue into the model

**How it showed.** One member was paused, and replaced. A second was replaced and emptied, and the third was put back on an old disk. The first was
resumed, won with both of their votes, and served old data.

**Cause.** Only an untrusted candidate doubted a blank vote. This one had never restarted, so it did not even listen.

**Fix.** Every candidate that needs a blank vote is [in doubt](../control/catalogue.md), unless it is a trusted one of two voters.

**Test.** `old_logs::nor_does_a_member_that_was_replaced_while_it_was_cut_off`, the model's `a_member_that_was_replaced_while_it_was_paused_must_ask_too`,
and `lose/old-disk-leads-among-former-members`.
