# 223. A Python feed gave all shards once it had opened again

Status: fixed
Found by: the tester of the clients

**How it showed.** The tester saw it by reading. It took an iterator for `shards`, and a restart.

**Cause.** The feed kept the caller's object, which was empty the second time.

**Fix.** It keeps a list.

**Test.** `test_a_feed_keeps_its_shards_when_it_opens_again` failed without the fix.

**Cost.** None.
