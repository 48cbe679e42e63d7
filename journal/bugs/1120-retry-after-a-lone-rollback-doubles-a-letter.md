# 1120. A client's own retry doubles a letter after its lone sender goes back to a snapshot (NEW with 423d1e8b, the fix of 1049)

Status: open
Found by: the tester of the fixes of letters

**Promise.** Each letter applies once (groups.md). The entry of 1049 says that it covers a lone node on an old copy.
**Trigger.** A snapshot of a running lone node. It saves a commit and delivers the letter, and the reply is lost. It crashes, and starts from the snapshot within the client's timeout. No confirmed commit is lost.
**Seen.** One receipt, one debit, two credits in a healthy partition: b2 2 of 2. `control` holds. ci2 holds (the retry takes the same `seq`, which the old mark covered).
**Cause.** courier.rs `keys_of`: a first attempt (`may_repeat` false) leaves no stub. It is delivered, and then lost with no revival. Its retry is in a new course, so it finds neither mark nor stub. The new run takes the retry as if it knew that the first was never saved.
**Ways out.** A lone sender's stamped letters always leave a stub (a short life would do: a client's timeout). Or keep the last few stamps of a course in its mark, and have a `may_repeat` letter look there.

Expected to fail: wrong/retry-after-a-lone-rollback-doubles-a-letter
