# 1714. A disk from before `add-catalogue` served old data beside a catalogue that was up

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A lone node's volume was rolled back in place. It gave the old value and confirmed a commit, until gossip reached it some seconds later.

**Cause.** Its map had no catalogue, so it asked nobody.

**Fix.** A cluster's lone node that knows of no catalogue listens for two seconds as it starts. The catalogue's nodes call each lone node once a second ([1895](1895-old-lone-disk-serves-beside-a-catalogue-that-is-up.md)). A grown partition's peers call all the time.
That first made a node ask for `cluster confirm` if `add-catalogue` came within those seconds, as `wrong/earlier-catalogue-answers-for-a-later-one` showed. The command now waits for such a start.
If none of them runs, the bug remains, as [1856](1856-disk-from-before-add-catalogue-saves-lost-commits.md).

**Test.** `a_lone_disk_from_before_the_catalogue_hears_of_it_before_it_serves`.

**Cost.** Each start of a lone node in a cluster with no catalogue takes two seconds longer. A store in no cluster does not wait.
