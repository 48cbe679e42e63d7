# 1080. The pool's feed repeats commits for ever after a partial drop

Status: fixed
Found by: the tester of the record

**How it showed.** A scattered range moved away, and one of its groups came back before the old copy was dropped. The pool's feed gave its commits as 1, 2, 3, 2, 3 and so on for ever.

**Cause.** Since 1007 a large drop goes in pieces, and saves the rest of its part again. The feed took that for a new seal, and went back to the old take. The rest of a left part gave a false reset.

**Fix.** A drop gives no note. Nodes make notes as they read, so this covers history that is already written.

**Test.** `what_a_drop_leaves_of_a_part_is_no_news`, and `wrong/feed-repeats-commits-after-a-partial-drop`.

**Cost.** None.
