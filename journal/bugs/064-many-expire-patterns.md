# 64. Many `expire` patterns stalled all commits and scans

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After a commit with 50,000 patterns, a put to another shard waited for over 20 s.

**Cause.** Every key was matched against every floor, and each scan copied all of its log's floors.

**Fix.** The sorted patterns are walked as a trie, through their stars too, so a key meets only those whose start it matches.
Scans share the log's floors. That needs no new limit.

**Test.** `tree::tests::scans::a_key_is_not_tried_against_floors_that_cannot_match_it` counts the tries, and failed on the old
code. `tree::patterns` is compared with trying every pattern. Both reproductions hold: the put waited 0.4 s, and 0.3 s behind as
many range deletes.

**Cost.** None with up to eight patterns in a shard, which are still tried in turn. Not measured.
