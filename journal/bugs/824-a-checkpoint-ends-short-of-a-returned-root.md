# 824. A checkpoint ended short of a returned root

Status: fixed
Found by: CI, on a loaded machine

**How it showed.** `Store::checkpoint`, called straight after a commit, did not cover it in 272 of 1,172 starved runs. Nothing was lost, since its record was kept.

**Cause.** A caller is answered before the catalog takes in its commit.

**Fix.** The call first waits for the answers that are under way.

**Test.** `a_checkpoint_covers_a_commit_whose_answer_is_still_under_way` holds the answer open, and fails without the fix. `helper::a_cut_that_takes_only_padding_loses_nothing` met it when 16 copies shared two cores.

**What failed.** That test was first changed to ask again. A second reader refused this, since the test was right.
