# 953. Replace without the catalogue leaves two voters

Status: fixed
Found by: the tester of replication

**How it showed.** With the catalogue down, `replace` left two voters, and one death stopped the partition.

**Cause.** Only the promotion waited for the catalogue, and the demotion came first.

**Fix.** A voter that answers is demoted only once the catalogue lists the ready learners. A node that has stayed listed is promoted with no further answer.

**Test.** `replacements::a_replacement_that_waits_for_the_catalogue_takes_no_vote_away`.

**Cost.** A live node's swap waits for the catalogue before it begins.
