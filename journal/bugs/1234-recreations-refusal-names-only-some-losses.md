# 1234. A recreation's refusal names only some of the losses that its flag accepts

Status: fixed
Found by: the tester of the fixes from 1147 on, by reading

**How it showed.** A recreation was refused for a store of an earlier generation (1160), and said nothing of letters that it would lose. The flag that it asked for accepts both.

**Cause.** The command refused in two stages, and the first hid the second.

**Fix.** It gathers all losses, and refuses once.

**Not chosen.** A flag for each loss: `--accept-data-loss` has always covered all that a refusal lists.

**Test.** `a_recreations_refusal_names_lost_letters_beside_its_other_losses`.

**Cost.** In a pool, such a refusal comes up to 10 s later while another partition has no leader.
