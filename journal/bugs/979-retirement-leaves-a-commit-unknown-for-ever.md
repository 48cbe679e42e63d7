# 979. A retirement leaves a commit unknown for ever

Status: fixed
Found by: the tester of the clients

**How it showed.** A group's commit was `Unknown` and saved, and its partition was retired. No retry could find out.

**Cause.** The receipts of a client's own identities stay in their store.

**Fix.** Before a retirement ends, the partition leaves its latest 8,192 such clients to another, under marked names. A client whose home is retired asks every partition.
With no receipt there, the answer is *unknown*, as `forgotten`.

**Test.** `promise/retirement-leaves-a-commit-unknown-for-ever` and its control hold.

**What was weighed.** Sending these receipts with each move. They do not name their group, so every move would carry all of them, and push out the target's own.

**Cost.** A few commits in one other partition. A commit that was not saved stays *unknown*.
