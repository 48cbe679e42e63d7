# 93. Small ones: an old write-back error, a forked child's lock, the alert on checkpoints, and `cp -al`

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** From reading. A write-back that failed under a killed node failed its successor's first checkpoint. A child that was forked
without `exec` keeps a dead writer's lock. The manual did not say that `cp -al` makes no snapshot. The alert on `replay_bytes` could fire on a healthy node. The metric `ready` did not
say what `/readyz` does.

**Cause.** Linux reports an error that nobody has seen to the next descriptor. A fork shares open-file-description locks. The alert had a fixed
1 GiB, while the gauge also counts the records of up to three earlier checkpoints, and its bound follows `--memory`. So it also stayed silent on a
small node whose checkpoints failed.

**Fix.** An open after a crash takes such errors from each log, whose unsynced parts it will write again in any case. A fork handler gives the child
an inert descriptor in place of each that has an exclusive lock. The alert fires when there is something to replay and no checkpoint has ended for ten
minutes. `ready` follows `/readyz` within a second. The manual states the gauge's bound, and the limit of `cp -al`.

**Test.** `crashes::a_write_back_that_failed_under_the_last_writer_fails_no_checkpoint`, `disk::os::tests::a_lock_ends_with_a_killed_process_even_if_it_has_forked`,
`monitor::a_follower_is_not_ready_while_it_fails_its_reads_or_has_stalled` and the last case of `deploy/alerts.test.yml` each fail without their fix.

**What failed.** A process's own locks would not do: they end when it closes any descriptor of the file, which an observer in that process does.

**Cost.** An open and one call for each log, after a crash. Not measured. A child that is made by a bare `clone` call runs no fork handler, and Linux has no flag that closes a descriptor at a fork. The manual says so.
