# 1051. A commit that was refused as superseded ran after a restart

Status: fixed
Found by: the tester of the last record

**How it showed.** A name's number 2 had `born`, and conflicted. Its bare number 1 was refused, and then saved after an election. `testing/tenants` met it with seed 3.

**Cause.** The refusal rested on a number that was only in memory, and that no record would ever list.

**Fix.** The look-up of a bare identity has the next record list its client. It is *unknown* until then, and refused afterward ([the rule](../clients/proof-of-no-effect.md)). In a group, number 2 is listed anyway.

**Test.** `identities::with_no_born_a_failure_is_unknown_until_a_record_makes_it_last`. `wrong/superseded-commit-runs-after-a-restart`, whose first answer may now be *unknown*, and its control hold.

**Cost.** Records list a few more clients.
