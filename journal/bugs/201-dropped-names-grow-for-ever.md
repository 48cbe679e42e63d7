# 201. Each client name without `since` cost memory and disk for ever

Status: fixed
Found by: the tester of the core

**How it showed.** Six million commits to one key, each with a new name, took a node on `--memory 32MiB` to about 330 MiB, and left 146 MiB of
manifests.

**Cause.** The store keeps 16 bytes for every dropped name, with no bound, since it must never run a forgotten identity again.

**Fix.** Those traces may take a quarter of `--memory`, and at least 8 MiB. Then a commit that would add a name does not run, and is *unknown* with a message that gives the ways out.
Earlier names go on, and so do the clients' own. Nothing is dropped, so a larger budget lifts the limit.

**Test.** `identities::names_stop_at_their_share_of_memory_and_go_on_with_a_larger_budget`. `promise/dropped-names-grow-for-ever` holds. It now accepts that answer, and also judges the peak.

**What was weighed.** No bounded table can take every name: without `since`, only a record of each old one tells its retry from a new one's first commit.
Dropping the oldest traces would shut out new names for good, as 0.1.0 did. Reading traces from disk would bound memory and not the disk, and put a read before each new name.

**Cost.** A program with a new name for each commit stops after 16 million on the default budget. In a group `since` does not help, since it speaks of one store's `seq`s.
A follower, and a move's target, still take all the names that they are sent.
