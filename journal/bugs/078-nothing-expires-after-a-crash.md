# 78. After a crash, nothing expired until the next commit

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** History kept deleted values past `--history 4s`, and the last commit's keys outlived their rule.

**Cause.** Recovered trees read copies in the commit log, and all history was kept until a checkpoint had passed the last of them,
which waits for a returned root. Ages and retention's view of the shards stopped at the returned root too.

**Fix.** At each checkpoint the trees move off the segments that it has synced, so history needs no exception. Ages run to the
saved root in memory, and are cut back for a manifest. Retention counts the unreturned changes.

**Test.** `unreturned::history_expires_after_a_crash_with_no_commit_after_it` and
`unreturned::the_last_commit_before_a_crash_expires_with_no_commit_after_it` both failed on the old code.
`promise/history-outlives-its-age-after-a-crash` and `promise/last-commit-never-expires` hold.

**Cost.** The list of copies is filtered once more after a crash. Not measured. The segment with the unreturned commit still stays
until a commit returns, which is bug 472.
