# 1001. `rekey` keeps a draft that the old key opens

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A killed backup left `keys/b#N`, with which the old key restored after a `rekey`.

**Cause.** Nothing removed drafts in `keys`.

**Fix.** `rekey` does.

**Test.** `a_new_key_leaves_no_draft_that_the_old_one_opens`.

**Cost.** A backup or another `rekey` that is writing a key just then fails once.
