# 824. A checkpoint ended short of a returned root

Status: fixed
Found by: CI, on a loaded machine

**How it showed.** `Store::checkpoint`, called straight after a commit, did not cover it in 272 of 1,172 starved runs. Nothing was lost, since its record was kept.

**Cause.** A caller is answered before the catalog takes in its commit.

**Fix.** The call first waits for the answers that are under way.

**Test.** `helper::a_cut_that_takes_only_padding_loses_nothing` meets it when 16 copies share two cores. No test forces it.

**What failed.** That test was first changed to ask again. A second reader refused this, since the test was right.
