# 1345. A client that was given one name for all nodes stayed with the first

Status: fixed
Found by: a tester who did not write the code

**How it showed.** The name listed three nodes, of which the first was frozen or blank. Clients and commands failed, though the other two served.

**Cause.** A dial went on to a name's next address only if TCP failed.

**Fix.** Each address of a seed is a seed, under an alias such as `db:7400 at 10.0.0.2:7400`. Certificates are still checked against the name.

**Test.** `stuck/one-name-for-all-nodes-stays-with-the-first` shows the fault on 0.5.0, and exits 0.

**Cost.** A name that lists nodes of two clusters is now as wrong as two such seeds are.
