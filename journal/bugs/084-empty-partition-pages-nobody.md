# 84. A partition whose nodes came back empty paged nobody

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Its series vanished, and its blank nodes called themselves partition 0, which had a leader.

**Cause.** A node with no seat had no way to say so, and the alert looked only at series that exist.

**Fix.** A blank node's label is `partition="none"`. The alert fires for any partition of the last day that has no leader now.

**Test.** A new case in `deploy/alerts.test.yml`, in which the old rule fired for the spare and not for the partition. The reproduction, which feeds
real metrics to the rules, holds.

Script in CI: promise/empty-partition-pages-nobody

**What failed.** Nothing was tried before this.

**Cost.** A cluster that is shut down for good pages for a day, unless its job's rules go too. The alert ended after a day (461).
