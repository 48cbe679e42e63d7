# 461. The alert for a partition whose nodes came back empty ended after a day

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of replication's fixes, who only read this entry

**How it showed.** Under `promtool`, with the partition still gone after 50 hours, nothing paged.

**Cause.** The rule of 84 knew a partition only by its series of the last day.

**Fix.** It also knows those that it has itself fired for, as long as their job is scraped.

**Test.** A new case in `deploy/alerts.test.yml`, in which the old rule gave no alert. It also checks that the alert ends with a leader, and for a job that is gone.

**What failed.** Nothing was tried before this.

**Cost.** None was measured. A Prometheus that loses its data, or is down for a day, forgets the partition.
