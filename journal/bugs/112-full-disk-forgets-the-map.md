# 112. A superseded node on a full disk forgot the news

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** It heard that its partition had been recreated, could not write the map, and served old values.

**Cause.** The merged map was kept only after it had been written.

**Fix.** It is kept in memory either way, and written again with each round of gossip.

**Test.** `news_that_cannot_be_written_is_kept_and_written_later` in `crates/server`, whose first assertion the old order of writing and keeping
fails. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None.
