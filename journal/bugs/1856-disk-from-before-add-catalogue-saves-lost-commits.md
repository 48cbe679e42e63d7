# 1856. A lone disk from before `add-catalogue` or a growth serves old data while all who know better are down

Status: open
Found by: the tester of the stated limits

**How it showed.** As [1714](1714-disk-from-before-add-catalogue-saves-lost-commits.md), with the catalogue or the two new peers paused as the node starts.

**Cause.** Take two runs. In one the cluster never had a catalogue, and the node restarts. In the other it had one, which is down, and the volume is rolled back in place. The node has the same disk, flags and network in both, so it does the same. It must serve in the first.

**Fix.** None. Only a fact outside the volume tells the runs apart. `add-catalogue` could demand a new flag on the node's command line, or a new address. Either needs a restart first, at which the node would wait for a catalogue that does not exist yet, and both break the manual's steps for every such cluster. A flag that is only advised afterward protects nobody who has not read that. Neither was built.

**Test.** `lose/disk-from-before-add-catalogue-saves-lost-commits`, with `away` or `growth`.

**Cost.** None.

**A second reader** found the proof sound, and the script shows the fault. The two runs need the volume to go back *in place*, since a node notices a directory that is a copy. One more fact outside the volume would tell them apart with no restart: a file that `add-catalogue` has the node leave elsewhere on its machine. It fails when the whole machine goes back, or in a pod, and a node is given no such place.
