# 1753. A tenant's random client names shut its neighbours out of new names

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** A limited certificate gave each commit a new random name, with `born` and no `since`. After 555,000, on `--memory 32MiB`, another tenant's first name was turned away.

**Cause.** The fix of 1148 counts a trace toward a tenant by the group in its name. A name whose receipts stay in the store has none.

**Fix.** Such a certificate must send a `since` that the store has reached, so that the name leaves no trace. That covers an empty commit with no group too. A retry still gets its receipt, and a look-up needs none. [The decision](../network/what-a-tenant-may-affect.md) has the options.

**Test.** `test_a_limited_certificate_leaves_no_lasting_name_outside_its_share`, and secure/tenants-random-names-shut-out-its-neighbours. `test_only_a_writer_may_spend_a_number_and_only_in_the_pool` and secure/limited-certificate-spends-a-born-names-numbers now send `since`.

**Cost.** A gRPC caller with such a certificate that left out `since`, which the API's recipe asks for, must add it.
