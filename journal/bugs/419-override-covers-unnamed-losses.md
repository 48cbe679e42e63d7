# 419. `cluster restore --accept-data-loss` accepted losses that it had never named

Status: fixed
Found by: the tester of the operator's tools, from reading

**How it showed.** In a test, two partitions had lost their newest records. The refusal named one, and the flag then took both
back in silence.

**Cause.** The command stopped at the first loss, and the flag turned every check off.

**Fix.** It looks for all losses, with the flag or without. The refusal lists them, and a run with the flag warns of each.

**Test.** `the_refusal_names_every_loss_that_the_override_would_accept`, which fails without the fix.

**Cost.** None.
