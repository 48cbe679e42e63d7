# 1630. A forced survivor saved its uncommitted tail a moment before its new epoch

Status: fixed
Found by: the simulation, once more probes had changed its order of events

**How it showed.** A leader was cut off with nine commits that it could not save, and the others gave their `seq`s to new ones. An operator then forced a recovery on it.
For a few milliseconds its store was in the old epoch, at one of those `seq`s, with another root. No read or observer is given that, but by reading `status` could be. It was not tried on real processes.

**Cause.** The recovery's record commits all before it. It was durable and committed, and waited only for the show stage. So the batches before it were saved, and it was not.

**Fix.** They wait for it. By reading, a follower that catches up in several steps can still pass through such a head, and it serves nothing meanwhile.

**Test.** Seed 27 of `epochs::whatever_is_forced_an_epoch_and_a_seq_name_one_root` failed without the fix. Before the change of order, 1,500 seeds passed.
