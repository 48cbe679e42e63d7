# 717. A limited certificate spends another's numbers

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A certificate that may only read one group sends an empty commit with a writer's name and a high number. That writer's commits are then
refused as superseded.

**Cause.** `Gate::check` lets a request with only an identity pass, and such a commit uses its number up.

**Fix.** A limited certificate is denied every commit on a plain partition, and one with no right to write is denied all.

Test: secure/limited-certificate-spends-anothers-numbers
