# 1782. A follower fetches for ever when there is no history

Status: fixed
Found by: the tester of the core

**Trigger.** Three nodes have `--history 0` and `--memory 16MiB`. Eight writers overwrite 100 MB as fast as four busy cores allow. One follower is down for six seconds.

**How it showed.** It was not healthy after 60 s in 3 of 3 runs, at 27 to 43 MB/s. It installed 15 to 24 images, many in under two seconds. Each time it was told to fetch again. The partition stayed on two copies. With 600 MiB of history, one image was enough. Offered only 30 MB/s, it converged after four images. Larger budgets were not tried at full load.

**Cause.** Nothing kept the records after an image. The source's pin ended before the install, and the next checkpoint expired them.

**Fix.** Each request of a fetch has the leader keep its history from the image's last record. The follower's answers move that mark on as it replays, and end it once it gets its entries from memory. A minute of silence ends it too.
As for a mover, it takes a tenth of the disk at most, and half a floor of one that is low. Unlike a mover's, it gives way to a purge.

**Test.** `a_follower_goes_on_from_its_first_image_though_there_is_no_history` in `testing/cluster-sim`.

**Cost.** While a node catches up, its leader's history may pass `--history`, in bytes and in age. Each heartbeat's answer takes one more lock.

**Left as it is.** If the image came from a follower, or the leader changes, the node may need one more.
