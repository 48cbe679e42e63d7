# 408. A read error that passed let an image replace another store

Status: fixed
Found by: a reading of every place that handles a failed read

**How it showed.** In the simulator. A node had the directory of another store with its own node id, so each fetch was refused, as it should be. Its manifest then gave
EIO for 5 s, and the leader's image replaced that store.

**Cause.** A fetch takes a store that it cannot read for a damaged one, and then has nothing to compare the image with. A sound copy would so also have been fetched whole.

**Fix.** A node that is only behind, and so has just read its store, gives the fetch up at such an error. If that lasts, its next open finds it, and waits the usual 10 s.

**Test.** `unreadable::a_read_error_that_passes_lets_no_image_replace_another_store` in the cluster's simulator installs an image without the fix.

**What failed.** A lead beside it was no bug: an unreadable `staging/install` does mark the store as dismantled. But that file exists only between a fetch and the next open,
which waits 10 s for it. The store then has nothing but a peer's image, and the node has recorded what was committed. That is from reading.

**Cost.** None.
