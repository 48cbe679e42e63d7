# 1266. Two recreations get one generation, and both serve

Status: fixed
Found by: a tester

**How it shows.** After a recreation by a clock that is an hour fast, two more that know nothing of each other both take the next number. Both serve for good, the cluster is healthy, and each calls the other's confirmed key absent. Two commands whose clocks read the same second do the same.

**Cause.** A generation's number was all that named a recreation, and it came from the clock or from the one before.

**Fix.** Each recreation or restore draws a *birth* of 64 bits, which its placement and its nodes' seats keep. Later ones name it by that. Two births in one generation are disputed, and neither serves. Nothing else tells their nodes apart, so the way out is another recreation, and `--keep` refuses.
A number that is ahead of the clock is followed by a random step of up to 2^20, which makes that rare. The number itself cannot be random: it has 40 bits in a rule's edition, and clients and backups order by it.
A store's label and a restore's note have only the number, so a recreation that knows of an earlier one only through those names all that had it.

**Test.** `wrong/two-recreations-get-one-generation`, also with `twins`. In `generations.rs`, 3,000 seeded families of recreations draw from a few numbers and meet in any order: the one that stands serves exactly if it had heard of all the others.

**Cost.** Nine bytes in a placement and a seat. Twins that never meet are still one generation to clients and to the catalogue.
