# 1744. `--check` passed before a recovered catalogue was filled

Status: fixed
Found by: the tester of the stated limits

**How it showed.** The check passed under a second after the recovery. A power cut with one lost disk then needed `cluster confirm`.

**Cause.** A recovered catalogue has no lists. Leaders knew a catalogue by its generation alone, so they offered theirs only every 10 s, and `status` did not look.

**Fix.** A leader knows the catalogue by its era too, and offers its list as soon as the map shows a recovery. `status` asks the catalogue which partitions it has no list of, and calls those degraded. The leaders' own word would not do, since one may not have the map yet.

**Test.** `the_check_fails_while_a_recovered_catalogue_lacks_a_partition_s_list`, and `a_leader_lists_its_voters_as_soon_as_it_hears_that_the_catalogue_was_recovered`.

**Cost.** `cluster status` makes one more call.
