# 1707. A restore put all copies of a partition in one zone, and called that healthy

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Blank pods had the old names and other zones. `cluster restore` with no topology exited 0, `status --check` passed, and the loss of one zone took about half of the groups.

**Cause.** Zones came from the saved map or the operator's file. Only `cluster grow` read a node's own `--zone`.

**Fix.** `create::meet`, which every command that places a node goes through, refuses a zone that is not the node's own. A node that is given none takes its own.
A restore with no topology asks the nodes first. It keeps the saved partitions if each still spans three zones, and otherwise forms them anew, or asks for a topology. `cluster status` calls two copies in one zone degraded, and warns of a node that is not where the map has it.
A blank node that rejoins from another zone is still seated, since three copies in two zones are better than two. `status` then names it.

**Test.** `fleet::zones`, and `copies_that_share_a_zone_by_any_word_are_degraded`.

**Cost.** A topology that contradicts a node's `--zone` is now refused. A restore with no topology does not use former spares, whose addresses the saved map lacks.
