# 53. A voter refused its leader's image for ever

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After a crash had set the source's returned root back, a damaged voter refused every image as too old, and the partition never
committed again. After a growth, one image was installed hundreds of times in 3 s.

**Cause.** A directory took no image older than its own returned root. And a node that was only behind installed an image that brought it nothing.

**Fix.** A replica may take an older image, as an empty disk does: it has recorded its leader's commit, and the log brings the rest. A node that is
only behind refuses an image that does not pass its own log, says that any commit will return a later root, and asks again a second later.

**Test.** The three stories of `hidden_roots` in `testing/cluster-sim`, which are the reproduction. Without the fix two never healed, and the third
installed 579 images.

**What failed.** Nothing was tried before this.

**Cost.** An observer of a replica that takes an older image waits until the log has caught up.
