# 10. Two `--recreate`s at once both succeeded

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Two commands in one second left two live partitions of one number.

**Cause.** Only a new number was claimed. The generation came from the clock, so both drew the same one and neither set of nodes
stopped.

**Fix.** A recreation is claimed too, from the nodes of another partition (`cli/src/admin/judges.rs`). With their map in hand the
generation is the lost one's plus 1, so two plans tie and only one reaches most judges. A command that finds another's plan on
nodes that answer refuses, and one that is superseded meanwhile fails.

**Test.** `of_two_recreations_at_once_only_one_succeeds`, which fails with the binary of 5e87bd0. `lose/two-recreates-at-once`
exits 0.

**Cost.** A few more calls. If none of three other partitions answers, the command goes on unjudged with a generation from the
clock, as before: a disaster must not block its own cure, and the manual says to run only one then.
