# 577. `If-None-Match` was never checked, and two `AWS_` variables were ignored

Status: fixed
Found by: the review of 25a65f45

**Cause.** On a server that ignores that header, one backup's record can replace another's. Our defaults were set after `AWS_ALLOW_HTTP` and `AWS_TIMEOUT` were read.

**Fix.** Before its first write, a command creates the object `probe` until that is refused, and fails if it succeeds twice. A default applies only where its variable is not set.

**Test.** Script in CI: promise/s3-is-not-held-to-its-terms. 0.3.0 fails all three cases.

**Cost.** One more request for each command or look of a schedule that writes.
