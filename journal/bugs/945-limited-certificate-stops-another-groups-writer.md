# 945. A limited certificate stops another group's writer

Status: fixed
Found by: the tester of stated limits

**How it showed.** A certificate for one group sent a high number under the name `api`. Another group's `api` was then refused as `superseded`.

**Cause.** A name's numbers counted across a whole range.

**Fix.** What a limited certificate sends is kept under its name *and group*. Every commit is looked up under both forms, so a retry may use either kind of certificate, and 0.4.0's receipts still hold.

**Test.** `test_a_limited_certificate_uses_up_no_numbers_of_another_group`. `secure/limited-certificate-stops-another-groups-writer` and its control hold.

**What was weighed.** Keeping every name by group. One service with a million groups would then fill the table, and leave a million traces.

**Cost.** A second look-up for each commit under your own identity in a group. Speed was not measured.

**What is left.** Names that a gRPC caller sends with `born` stay in their store, and count across it. The protocol's steps make those random.
