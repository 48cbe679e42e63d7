# 932. Durable backup has an unsaved commit

Status: fixed
Found by: the tester of stated limits

**How it showed.** `backup --durable` of a crashed leader had a commit that was never saved.

**Cause.** It took the whole log.

**Fix.** `backup --durable` refuses a replica whose last commits are not known to be saved. Add `--in-flight keep` for what 0.4.0 did, or `drop`.

**Test.** Only the script `durable-backup-has-an-unsaved-commit.py`.

**Cost.** A crashed replica mostly needs the flag, even in the script's control. Not measured.

**What failed, and what is left.** `--in-flight drop` has no test. Seeding from a crashed replica was not looked at.
