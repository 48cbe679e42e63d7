# 972. Move rate takes a bare number

Status: fixed
Found by: the tester of plain use

**P352.** A size that has surely lost its unit is refused.

**Trigger:** `cluster auto --move-rate 32`, meaning 32MB. It is an ordinary slip.

**Seen:** the command exits 0, and sets 32 bytes a second for the whole cluster. A move of 10 kB had not ended after 20 s, in 2 of 2 runs. Balancing and `retire` presumably crawl too, which was not run.

**Control:** with `32MB` the move ends.

**Cause:** `rate` in `crates/cli/src/commands/cluster/move_range.rs` takes a small bare number. `cluster auto` and `cluster move` share it.

**The finder's proposal:** use the parser in `crates/cli/src/args/units.rs` that refuses a lost unit.

**Elsewhere, not tried:** `--fetch-rate`, and `--rate` of `restore` and `backup check`.

**Fix.** Both flags use `Size::large`, as the other rates already did.

**Test.** `a_rate_of_moves_that_has_lost_its_unit_is_refused` fails without the fix.

**Cost.** Not measured. It is on neither the commit nor the read path.
