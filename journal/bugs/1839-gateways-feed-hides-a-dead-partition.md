# 1839. Over HTTP, a feed of all groups never said that a partition was down

Status: fixed
Found by: the tester of the clients

**How it showed.** With one of two partitions dead, it gave a cursor each second for 20 s, and nothing else.

**Cause.** The outage went only to the process's own log.

**Fix.** At each timeout a cursor's line has `outage`. A line of a new kind could have broken readers, and one with `error` says that the feed has ended.

**Test.** `test_a_feed_of_groups_says_when_it_is_whole_and_which_partition_is_down`, and promise/gateways-feed-hides-a-dead-partition, which now passes over `caught_up`.

**Cost.** None.
