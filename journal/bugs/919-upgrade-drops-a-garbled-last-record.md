# 919. An upgrade drops a garbled last record

Status: fixed
Found by: the tester of stated limits

**How it showed.** A lone node of 0.3.0 returned seq 3 and was killed. With two wrong bits in its last record, the store opened at 2.

**Cause.** Only stamps tell a garbled record from a torn one, and formats 1 and 2 have none.

**Fix.** A lone store in such a format is refused, until `salvage`, if a record was begun after the last whole one. Bytes count as its header if they have its index or
the checksum before it, so a garbled header is found too. One that has lost both looks like a log that was never written, and those releases kept nothing else that could tell.
A replica that is its partition's only voter is refused too, and keeps its files. Other replicas are unchanged: a peer has what they saved, and one power cut could tear all their tails.

**Test.** `upgrade::a_garbled_last_record_with_no_stamps_is_dropped_only_by_a_salvage`, on the archives of 0.1.0, 0.2.0 and 0.3.0.
`upgrade::an_only_voter_keeps_a_garbled_last_record_with_no_stamps`, and `lose/upgrade-drops-a-garbled-last-record`.

**Cost.** A record that was truly torn just before the upgrade needs `salvage`, or one start under the old release. An only voter has just the second way.
