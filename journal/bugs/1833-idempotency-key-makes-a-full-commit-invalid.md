# 1833. An idempotency key made a commit of 100,000 operations invalid

Status: fixed
Found by: the tester of the clients

**How it showed.** A batch of 100,000 puts got "commit too large: 100002 operations" with a key, and was saved without. A group's commit with 100,000 conditions was invalid even with none.

**Cause.** The store counted what the node had added: the record, its timer and the tenure.

**Fix.** A node checks the caller's counts before it adds anything. A commit that has a tenure then has room for what is added, and a keyed one 512 bytes more.

**Test.** `keyed::what_a_node_adds_counts_against_no_limit`. The script holds.

**Cost.** None.
