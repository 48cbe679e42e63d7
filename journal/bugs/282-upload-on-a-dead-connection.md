# 282. In Python, an upload on a dead connection held up all commits for minutes

Status: fixed
Found by: the tester of the clients' later fixes, by reading

**How it showed.** In a test, the upload that settles an unknown commit of 1 MB got no answer, and no commit was saved in 30 s. With 8 MB its limit
was 8 minutes. The fix of 229 caused it.

**Cause.** The upload was given at once what the slowest link needs.

**Fix.** It gets 20 s, and four times as long each time that it runs out.

**Test.** `test_an_upload_on_a_dead_connection_starts_again_with_more_time` gave up without the fix. There is no script.

**Cost.** An upload that needs over 20 s starts again, up to four times.
