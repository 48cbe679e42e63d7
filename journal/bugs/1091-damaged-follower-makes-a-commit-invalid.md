# 1091. One damaged follower made valid commits `Invalid`

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A follower had a garbled table in shard 0. A new client that read from followers failed its commits as `Invalid`, though the leader was sound.

**Cause.** The client asked that follower for its routes, and nodes do not pass `Ranges` on. It took one copy's damage for final, and then for a wrong store.

**Fix.** A call that any copy may answer goes to the next when one is damaged. `Ranges` does so from the leader too. If no copy is sound, the commit is `Refused` as `damaged`.

**Test.** The script and its control hold. Script in CI: wrong/damaged-follower-makes-a-commit-invalid

**Cost.** None.
