# 489. Behind many conflicts, a failed rule or `append` could still run after a later commit

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the clients' and backups' fixes, who ran it, with no crash

**How it showed.** In the simulator, 32,768 clients had had a conflict. A stream then sent one rule too many, and a removal under another name. After a crash both
were sent again, and the first got `seq` 3 behind the second's 2. It was not run on real programs.

**Cause.** The fix of 437 rests on a listing, which is left out past that many clients, and put off on a full disk.

**Fix.** A commit that reads no key and fails holds back the other names of its stream, as a refusal does. They are answered `fenced`, and the client sends them again on a new
stream, once it has the failure. That needs no listing.

**Test.** `stand_ins::a_failed_rule_or_append_does_not_run_behind_a_later_commit_however_many_conflicts_wait` saw the rule run without the fix.

**Cost.** One new stream after such a failure, for a client with several names. Nodes of 0.2.0 have no limit on rules, and their `append` can still do this, as the manual says.
