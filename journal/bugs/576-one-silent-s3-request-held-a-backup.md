# 576. One request that S3 left unanswered held a backup for ten minutes

Status: fixed
Found by: the review of 25a65f45

**Cause.** The only limit was on a whole request, and it was long for the sake of slow links.

**Fix.** Silence ends a request after 30 s, and an upload's after that and its time to send: see [the answers of a place](../backups/backups.md#the-answers-of-a-place).

**Test.** Script in CI: stuck/one-silent-s3-request-holds-a-backup. 0.3.0 still waits after 90 s. Now the backup ends after 31 s.
