# 173. One reset on a record's PUT failed a backup

Status: fixed
Found by: the tester of backups

**How it showed.** The backup failed at once, whether or not the server had stored the record.

**Cause.** `object_store` retries a broken connection only for requests that it knows to be idempotent, and not once the answer
has begun.

**Fix.** Every request of a place is safe to repeat, and is sent again for 90 s after an error of the transport. That covers
removals, and listings whose body is cut.

**Test.** `a_request_whose_connection_is_reset_is_made_again`, which fails without the fix. `promise/s3-reset-is-not-retried`
exits 0.

**Cost.** None.
