# 33. `client` and `client.partition(0)` kept two orders

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** Commits through the two handles passed each other, and Python's second handle took a restored store for the old one.

**Cause.** Sessions and routers were kept by the name given, so "none" and 0 had one each.

**Fix.** They are kept by number. Whether the caller named the partition goes with each request.

**Test.** `a_client_and_its_partition_0_share_one_order` saved all the odd commits first without the fix.
`only_the_commits_that_name_no_partition_fail_for_that` guards the check of the default. `wrong/python-sibling-accepts-a-restore` exits 0.

**Cost.** A named request waits behind an unnamed one of the same client while the default is being confirmed.
