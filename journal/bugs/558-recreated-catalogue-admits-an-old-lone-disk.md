# 558. A recreated catalogue let a disk from before a growth serve

Status: fixed
Found by: the tester of the catalogue, before its release

**How it showed.** With its peers down, that disk served old data as soon as the catalogue was recreated.

**Cause.** A lone node offered its own list at its start, and an empty catalogue took it.

**Fix.** At its start it only reads, and waits if there is no list. It lists itself while it serves, as a leader does.

**Test.** `lose/recreated-catalogue-admits-an-old-lone-disk`, and `a_lone_node_asks_the_catalogue_whether_it_has_grown`.
