# 724. A new partition lists none of the pool's rules

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A partition is added and gets the range of the name `any` while another partition is down. The list is empty and exits with 0, while keys go
on expiring elsewhere.

**Cause.** `Service::rules` answers from the partition's own record, which is missing until `Pool::inherit` has heard from all the others.

**Fix.** A partition that has yet to inherit asks all the others, and fails if one is down.

**Test.** `wrong/new-partition-lists-no-pool-rules`
