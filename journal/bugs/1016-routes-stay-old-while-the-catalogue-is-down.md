# 1016. Routes stay old while the catalogue is down

Status: fixed
Found by: the tester of the record

**How it showed.** 25 s after a move, `Routes` still gave the old owner.

**Cause.** A node kept its old routes when the catalogue did not answer.

**Fix.** It then asks each partition what it serves.

**Test.** promise/routes-stay-old-while-the-catalogue-is-down.

**Cost.** Meanwhile each node that is asked for routes calls every partition each 10 s.
