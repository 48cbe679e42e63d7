# 52. A full backup volume could not be pruned

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** `backup prune` failed with "No space left", so backups never went on.

**Cause.** A prune first replaces each record by a short one, which needed a new file. A pack that failed left its draft, which
took the last of the room.

**Fix.** On a full volume the record is truncated in place: readers go by its length, which changes in one step. A failed pack's
draft is removed. A schedule prunes after a backup or a lease that could not be written.

**Test.** It needs a real mount, and fails on 5e87bd0. Script in CI: stuck/full-place-cannot-be-pruned

**Cost.** None.
