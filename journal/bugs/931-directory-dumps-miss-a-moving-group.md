# 931. Directory dumps miss a moving group

Status: open
Found by: the tester of stated limits

**Promise:** P7, P31, P107.

**Trigger:** an audit dumps each directory with `--groups` during a move. The script slows the target's syncs to widen the gap.

**Seen:** 3 of 3. In 40 to 50 of about 650 rounds both dumps exit 0, are fresh, and lack the group.

**Control:** holds with no move.

**Cause:** `Observed::shown` in crates/groups/src/observed.rs hides sealed copies, and nothing says so.

**The finder's proposal:** `--groups` includes sealed copies, with their tenures, unless told not to. Readers then see duplicates. Failing only between seal and take is not enough: a reader may take the target before the move, and the source after it.

**Elsewhere:** programs that use `Observed` directly.

Expected to fail: wrong/directory-dumps-miss-a-moving-group
