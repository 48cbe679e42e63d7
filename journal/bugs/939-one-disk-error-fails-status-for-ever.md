# 939. One disk error fails `status` for ever

Status: fixed
Found by: the tester of stated limits

**How it showed.** A quiet lone node's sync failed once. `cluster status --check` still failed 45 s later.

**Cause.** Only a saved batch cleared the fault.

**Fix.** After a failed batch, the store tries all that the next would write, each second until that passes: a new file in each folder, and a blank block at the commit log's end. The fault still lasts at least 10 s.

**What failed.** A first attempt tried only the folders, and would have passed a commit log that still fails. The shard log that failed needs no trial, since a rollback starts new files.

**Test.** `health::one_error_is_forgotten_with_no_further_commit_and_the_store_is_then_idle_again`, and `wrong/one-disk-error-fails-status-for-ever`.
The test that required a fault 60 s after one error now requires it while the log's writes still fail.

**Cost.** Six small writes a second while the disk fails.
