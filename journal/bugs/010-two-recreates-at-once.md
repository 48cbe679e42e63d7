# 10. Two `--recreate`s at once both succeeded

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Two commands in one second left two live partitions of one number.

**Cause.** Only a new number was claimed. The generation came from the clock, so both drew the same one and neither set of nodes
stopped.

**Fix.** A recreation is claimed from the nodes of another partition (`cli/src/admin/judges.rs`), each of which grants one claim
at a time. A command that finds another's plan on nodes that answer refuses, and one that is superseded meanwhile fails.

**Test.** `of_two_recreations_at_once_only_one_succeeds`, which fails with the binary of 5e87bd0. `lose/two-recreates-at-once`
exits 0.

**What failed.** The first fix claimed by giving the judges the plan, with a generation that was counted up so that two plans
would tie. That caused 234 and 238.

**Cost.** A few more calls. If none of three other partitions can judge, the command goes on unjudged, as before: a disaster must
not block its own cure, and the manual says to run only one then.
