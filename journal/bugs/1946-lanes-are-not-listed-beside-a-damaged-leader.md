# 1946. A group's lanes could not be listed while its leader had a damaged table

Status: fixed
Found by: the tester of the network's changes, once in a storm

**How it showed.** `lanes()` failed with "is damaged", though a sound copy was up. With the start of a lane's table overwritten at the leader, it failed in 6 of 6 runs. A damaged leader soon hands over, so only the calls before that failed.

**Cause.** A node passes reads, scans and feeds on to a sound copy, but not the calls about groups. The client went round a damaged leader only for the list of ranges.

**Fix.** All of a group's calls and the list of groups now share that way round, in `Client::read_around_damage`.

**Test.** `groups_and_lanes_are_listed_while_the_leader_is_damaged`.

**Cost.** None without damage.
