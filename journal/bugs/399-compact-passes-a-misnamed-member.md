# 399. `compact` succeeded though a member's name led to another member

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** It exited 0 with a report for each name, and one copy was not compacted. A purge failed, as it should.

**Cause.** Only a purge and `status` checked whom a name led to.

**Fix.** A compaction checks too.

**Test.** `a_compaction_fails_if_a_member_s_name_leads_to_another` got three reports without the fix.

**Cost.** One more call to each member.
