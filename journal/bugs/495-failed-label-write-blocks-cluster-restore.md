# 495. One failed write of `label` made backups that `cluster restore` refused

Status: fixed
Found by: the tester of the operator's tools
Last fix tried by: the tester of the closing fixes, who ran it

**How it showed.** One disk error as a node took its seat left it with no label until its next start. Its scheduled backups named no partition and counted no failure,
and `cluster restore` refused them. Release 0.2.0 has it too.

**Cause.** The node's check every 5 s mended only a damaged label.

**Fix.** It also writes one that is missing or out of date. If the write of a missing one fails, the empty file is removed, so that backups go on.

**Test.** `label::tests::one_that_is_missing_or_out_of_date_is_written`. `stuck/failed-label-write-blocks-cluster-restore` showed the fault without the fix, and exits 0 three times of three with it.
With no room for the label, a node went on saving, and wrote it once it could: one run by hand.

**What failed.** The first test moved the label of a running node, which stops that store, as any removal does. A draft and a rename were not used, since an open store may be using the draft.

**Cost.** A backup that reads the label just as it is written can fail or warn once.
