# 265. One cancelled commit made every later one send its whole group again

Status: fixed
Found by: the tester of the clients' later fixes

**How it showed.** One of a hundred tasks of an `AsyncClient` was cancelled on a link of 250 kB/s. Most of the 1,099 other commits failed, and the
client grew to 1.4 GiB.

**Cause.** Since the fixes of 196 and 209, each later group settled the earlier one by sending a copy of it.

**Fix.** Later groups wait for the earlier one's own tries, and then shut out what is left with an empty commit. A group waits only for those that
began before it, so two cannot wait for each other.

**Test.** `test_later_commits_send_no_copies_of_a_group_with_a_cancelled_one` in `python/tests/test_groups.py`. Without the fix 6 streams were opened,
where 2 are needed. `stuck/one-cancel-floods-the-link` holds, with 65 MiB.

**What failed.** Waiting for every running group was weighed first. Two groups that each have a cancelled commit would then stall until their
timeouts, which another test now covers.

**Cost.** A commit behind a cancelled one may start up to 250 ms after that is decided.
