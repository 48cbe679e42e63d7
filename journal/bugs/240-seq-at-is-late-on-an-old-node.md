# 240. A new client's `seq_at` was late on a node of 0.2.0

Status: fixed
Found by: the tester of the store's later fixes

**How it showed.** After a pause of 6 s the answer was the `seq` of 6 s later, and an expiry by it deleted newer keys. The first
fix of bug 14 caused it, and no release had it.

**Cause.** The date's age went in `age_micros`. 0.2.0 then ignores the date, and counts the age back from when it answers.

**Fix.** It goes in a new field, `time_ago_micros`, which 0.2.0 ignores.

**Test.** `lose/seq-at-is-late-on-an-old-node` holds with a node of 0.2.0, and with this one, which reads `age_micros` the same
way. Script in CI: lose/seq-at-is-late-on-an-old-node

**The rest.** A node of 0.2.0 believes any date, so a caller whose clock was ahead still deleted young keys. The client now first asks the node for a date in the far future,
which later releases call invalid. If it answers, `seq_at` is refused, and the script accepts that.

**Cost.** A round trip for each `seq_at`.

**Since 0.6.0** no node or client works beside a node from before 0.5.0, so that question, and its round trip, are gone.
