# 925. A saved commit is called refused after its group has left

Status: fixed
Found by: the tester of the clients

**How it showed.** A group's commit was `Unknown` and saved. The group moved, and its former partition was recreated from an earlier backup. Finding out gave `Refused`.

**Cause.** The client's own identities stay in their store, and named no epoch. The new epoch's lack of a receipt was taken for proof.

**Fix.** An identity names its `home` ([why](../clients/born-in-groups.md)). For a group, a refusal by another store or epoch becomes *unknown*. One of 0.4.0 has no home, and is refused only by a partition in its first epoch and generation.

**Test.** `wrong/saved-commit-is-called-refused-after-its-group-left` and its control hold.

**Cost.** After a restore, such a commit stays *unknown* even where it was not saved. Speed was not measured.
