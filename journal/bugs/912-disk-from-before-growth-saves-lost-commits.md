# 912. Disk from before growth saves lost commits

Status: fixed
Found by: the tester of stated limits

**How it showed.** In a cluster with no catalogue, the first node started on a copy of its directory from before its growth, while its peers were down. It gave an old value,
and confirmed a commit that the partition lacks.

**Cause.** A lone node with no catalogue served at once.

**Fix.** Its seat records the directory that it serves in: the inode, the time of birth and the disk, as backups do. In any other it waits for a peer, a catalogue or one `cluster confirm`.

**Test.** `fleet::growth::with_no_catalogue_a_copy_of_a_lone_nodes_directory_waits_to_be_confirmed_once`.

**Cost.** A lone node that is moved by copying its directory needs one `confirm`, if its cluster has no catalogue.

**What no node can see.** A volume that is rolled back in place, block for block, gives the node exactly the inputs of a plain restart before the growth. So does a copy from before
the node was in any cluster, which is also how a store is copied on purpose. Only a wait at every start would stop those, and that breaks every supervisor. To grow onto new addresses
does not help a client that knows only the old one.
