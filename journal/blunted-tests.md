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
| `old-epoch-leads-on` | Its story still catches it. The random test does not, even with ten times the runs. Why was not traced | Only the story is named |
| `keep-a-replaced-membership` | Its story still catches it. The 600 quick storms do not. Why was not traced | Only the story is named |

So the last two have one test fewer that is known to catch them. No test was removed.
