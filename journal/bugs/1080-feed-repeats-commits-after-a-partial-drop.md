# 1080. The pool's feed repeats commits for ever after a partial drop

Status: open
Found by: the tester of the record

**Promise.** P192, P193, P34: "A feed gives each commit once, in its group's order, through moves".

**Trigger.** No fault. A scattered range moves away, and one of its groups moves back before the source has dropped its copy (within `--linger`).
Its stretches times its shards must pass 65,536, so that the drop goes in pieces. That is rare.
The script has 260 stretches in 256 shards, of a store with 65,536. With the default 4,096 shards, 4,200 stretches showed it too (once, in 4 minutes).

**Seen.** 4 of 4 runs; the control, with 250 stretches, holds. Commits 1 to 4 come as 1, 2, 3, 2, 3, 2, 3, ..., over 200 times in 10 s, with no error or reset.
Commit 4 did not come. A run takes 60 to 80 s.

**Cause,** by reading. The fix of bug 1007. `Edits::erase` (crates/groups/src/edits.rs) saves the rest of the part again, still `Sealed` for the old move.
`steps` (crates/groups/src/feed/notes.rs) reports that as a new seal. The pool's feed has one leg for all of a store's copies, so the returned group goes back to the old take.
It then comes to the same record again. A drop should give no note. By reading, the rest of a `Left` part gives a false reset in the same way.

Also seen: with 4,200 stretches, `cluster move` gave up after a minute with "no progress", while the move was going on.

Expected to fail: wrong/feed-repeats-commits-after-a-partial-drop
