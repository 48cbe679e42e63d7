# 996. A former partition's disk error calls a saved commit refused

Status: fixed
Found by: the tester of the record

**How it showed.** A saved commit's group moved, and the partition that it had left met disk errors. The repeat there was `Refused`.

**Cause.** The node passed it to the store with no identity, and a voided batch turned `moved` into a refusal.

**Fix.** With no seat it never reaches the store (922). If the store itself finds the tenure gone, a voided batch makes it *unknown*. So does a full queue, which drops the tenure unchecked.

**Test.** `a_disk_error_where_a_range_has_left_refuses_none_of_its_commits`. `wrong/former-partitions-disk-error-calls-a-saved-commit-refused` and its control hold.

**Cost.** When the store's queue is full, such commits are sent again, where they were refused.
