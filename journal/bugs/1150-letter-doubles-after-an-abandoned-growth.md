# 1150. A letter doubles after an abandoned growth

Status: fixed
Found by: the tester of the tables and growth

**How it showed.** As 1120, but the lone sender once had `add-replicas` and `--abandon`: one debit, and two credits.

**Cause.** A letter left no stub if its store was a replica's. It is that during and after a growth, though it has one copy.

**Fix.** `Author::of` is told whether the node votes alone.

**Test.** Script in CI: wrong/letter-doubles-after-an-abandoned-growth

**Cost.** Such a node's letters leave stubs, as a lone one's do.
