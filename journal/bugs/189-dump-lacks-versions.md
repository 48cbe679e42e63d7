# 189. `dump --cursor` lacked the versions that the feed's expiries need

Status: fixed
Found by: the tester of the clients

**How it showed.** A consumer that began from a dump could not tell which keys an `expire` or a `before_seq` deleted.

**Cause.** The command dropped the version.

**Fix.** With `--cursor` each key has its `version`.

**Test.** `a_dump_for_a_feed_s_consumer_has_the_versions_that_expiries_go_by`, which fails with the binary of 5e87bd0.

**Cost.** None.
