# 1161. A restore goes on beside the old catalogue

Status: fixed
Found by: two testers, who did not file it

**How it showed.** Only the old catalogue's nodes still ran. `cluster restore` created the partitions, and could then exit with 1. It promises to refuse, and change nothing, if an old node answers.

**Cause.** It asked only the old partitions' nodes, and took a seated node of its own catalogue for an earlier run's.

**Fix.** It asks the old catalogue's too. Until every partition exists, the topology's catalogue must be blank, or be the old one and have a leader.

**Wrong guess.** That every seated node must be refused. A restore goes on with a catalogue that has survived whole, as `a_restore_goes_on_with_the_catalogue_or_makes_it_again` showed.

**Test.** `a_restore_beside_the_old_catalogue_changes_nothing`.

**Cost.** Three more calls.
