# 167. A partition of one said *unknown* for a write that it had voided

Status: fixed
Found by: the tester of replication

**How it showed.** After an abandoned growth, one failed write to the commit log gave *unknown*, where a lone node says *refused*.

**Cause.** Any replica assumed that a peer might have the batch.

**Fix.** A leader tells its store while it has no other member and proposes none. A batch that is voided then is refused.

**Test.** `sole_voters::a_failed_write_is_refused_once_no_learner_could_have_it`: without the fix the answer was *unknown*. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None. Such a node still closes its store for a second after the error, as any replica does.
