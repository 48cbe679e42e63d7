# Tests that the fixes had blunted

The planted bugs were run on f526b26, after 236 fixes. Seven of 83 got past a test that used to catch them. Every one of those tests still passed with no bug, so nothing
else had shown it.

| Planted bug | Why its test missed it | What was done |
|---|---|---|
| `open-voids-unmarked` | The test tore a record with one flipped bit, which an open now mends (12) | It flips two |
| `log-dead-by-unsaved-records` | The wrong removal now came before the name was used again. A longer run and a part with no copy did not bring it back by themselves | The test fails that removal once, so that it comes later |
| `cached-blank-taken-for-padding` | After a kill the next open now syncs all logs (79). The check is still needed after a failed sync | The test has that case too |
| `checksum-ignored` | A cold log's chain of hashes is now checked as well (185) | Two other tests of damage catch it, and are named in its place |
| `elect-past-a-learner` | Other rules now keep that voter from winning | Another story catches it, and is named in its place |
| `old-epoch-leads-on` | The random test saw it only when both histories happened to lead one term. A sole voter now skips terms at random, and listens first (6). With the skip taken out it failed again within 1,500 runs, and with both out in eight or more | The test also requires that no earlier epoch leads a later term, and catches it in its usual 150 runs |
| `keep-a-replaced-membership` | It had been luck. A membership is overwritten in 21 storms of 3,000, and the bug showed in 8 of those. A later change of members hides it. The 600 quick storms had two such seeds, and neither showed it | A storm of its own overwrites changes of members, and catches it in its 60 quick seeds |

`answer-an-earlier-start` was missed later, at 93c47ae. Its story asked a new leader at once, and a leader drops the asks of a node whose log it has yet to
compare. So the story missed the bug in some seeds, and any change of timing drew again. It now waits for that first.

Two more were missed at 14cd608, since a demotion now begins with a trial entry (382 and 423). `learner-asks-too-much`'s story counted entries, and now looks at the members.
In `repair-beside-a-demotion`'s, the proposal on its way was only that trial. It now also has a case with commits, which need none.

No test was removed.

## Older tests that a fix had changed

Each was read again by someone who had not changed it.

| Test | Found | What was done |
|---|---|---|
| The model's rule on witnesses | It is not the earlier rule, but a stronger one, and the one that the code has: a voter refuses its vote. With the earlier rule the model fails among former members. No property was weakened | Nothing |
| `damage_to_any_file_of_a_closed_store` | With both the checksum and the chain of hashes ignored, it fails as it used to | Nothing |
| The tree's random merges | One of all runs was always a whole one | It is either |
| The tests that fork | They take turns, and assert the same | Nothing |
| A rollback's first refusal | Two cases shared a looser match | Each has its own words |
| The storm on members | It counted blows, whether or not the new node caught up | It counts those that did |
| The guard of 361 | It passed with the undone fix of 428 put back | It also kills just as a vote is given up, and fails with either undone fix |
| `stuck/check-outlasted-by-prunes` | It took the refusal's words, with any exit code | It requires a failure, and a prune before it |
| Two Python tests with a fixed first try | They no longer saw what counts as a round trip | A test of its own does |

The self-test of `testing/promises` failed in one record of 23. It had changed one receipt of a commit that was also retried, and the judge looked at the other. The forgeries
now choose places that no run can excuse, and all were caught in each of 60 records.

## After the round of growth

All 169 bugs were planted in `4c06cdf3`, and 166 were caught. Each of the three misses was a test that later work had blunted, and each now fails with its bug and passes without.

| Bug | Why its test passed | Now |
|---|---|---|
| `floor-ignores-a-silent-member` | After one restart the leader could be the node that still remembered the old member | Both nodes restart |
| `elect-past-a-learner` | The catalogue's notes now bar that election too | It also runs with no catalogue, where a read then goes back |
| `image-forgets-a-compaction` | An idle store kept the segments that the old disk needed, so it fetched no image. One seed of the erasure storm did catch it | A later erasure moves history on |
