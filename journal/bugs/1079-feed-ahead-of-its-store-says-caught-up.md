# 1079. A feed of groups that is ahead of its store says that it has caught up

Status: fixed
Found by: the tester of the record

**Promise.** P193, P202 (a cursor is refused by a store "that has not got that far") and P327.

**Trigger.** A lone pooled node starts on an older copy of its directory. Unlike bug 1047, the lost `seq`s are not taken again, so the rollback is plain to see.
This is the "once" of journal/testing/leads.md, "The last record". It has no test, and a line in the cursor would not fix it.

**Seen.** 3 of 3 runs; the control holds. `watch --group G --from CURSOR --no-follow` exits 0, with no reset, and without a commit that was saved before it began.

**Cause,** by reading. `Feed::poll_next` (crates/groups/src/feed/mod.rs) sets `has_caught_up` at `Answer::Head`, if `leg.seq >= goal`, before `Watch` has refused the cursor.
Python's and TypeScript's `caught_up` come from the same flag.

**Fix.** It came with that of bug 1047: `follow` refuses a head below the cursor before it gives `Answer::Head`.

**Test.** `wrong/feed-ahead-of-its-store-says-caught-up` fails on a build from before that fix, and holds now.
