# 1218. A remembered `moved` let a commit be saved behind a later one of its client

Status: fixed
Found by: the check of the record after bug 1210, and a later tester with a script of its own

**How it showed.** Once, in `testing/protocol --replicas 1 --movers 8 --seed 6109`, two commits of a gRPC writer that sends `born` were saved out of order. That record was not kept, so the script builds
the one order of events that reading gave. Commits 1 and 2 are told `moved`. The group returns, 2 arrives first and is saved, and the group leaves again. 1 is told `moved`, and is saved at the new place, over 2's value.

**Cause.** A store remembers `moved`, for a retry that comes after its client has used a higher number in another group. It gave that answer under any tenure, even one that held.
An identity with `born` stays in its store, so the next store knew nothing of 2. A split, which only changes the tenure, does as well as a return. A bare identity was sent away in the same way, for as long as its group stayed.

**Fix.** The verdict keeps the highest tenure that it was given under, and answers no attempt under a later one. That is refused as `superseded`. An attempt with no tenure counts by its `seen_seq`.
The exception for `group_born`, which had this cause, is gone.

**Test.** `moves::a_commit_that_a_later_one_has_passed_is_moved_only_under_the_tenures_that_it_had_tried`. It and the script failed before, the script also with `untenured`.
Script in CI: wrong/remembered-moved-lets-a-commit-pass-a-later-one

**Rejected on paper.** To forget `moved` altogether would call a delayed attempt refused, though its commit was saved elsewhere. To ask only whether the tenure holds now misses a group that has left again.

**Other ways, by reading.** A restart or an election forgets the verdict, and the retry is then refused. A move hands over no `moved`. A seal that is rolled back turns it into another refusal. The project's clients give a moved commit of their own a new number.

**Cost.** Sixteen bytes for each remembered verdict. It was not timed.
