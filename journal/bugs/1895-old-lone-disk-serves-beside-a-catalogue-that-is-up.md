# 1895. An old lone disk served beside a catalogue that was up, if it was not the first partition's

Status: fixed
Found by: the tester of the regions' fixes

**How it showed.** Partition 1 was rolled back to before `add-catalogue`, while partition 0 was down or had moved.

**Cause.** To spare calls, the first fix of [1714](1714-disk-from-before-add-catalogue-saves-lost-commits.md) had the catalogue tell only the first partition, and the others ask there.

**Fix.** The catalogue calls every lone node.

**Test.** `a_lone_disk_from_before_the_catalogue_hears_of_it_before_it_serves` now stops partition 0.

**Cost.** Each node of the catalogue makes one small call a second for each lone node. That was not measured in a large pool.
