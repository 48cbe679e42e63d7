# 1746. A letter applied twice if its lone sender went back while the receiver was down

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A lone sender and the catalogue went back to snapshots, and a client's own retry ran again. The debit was 1, and the credit 2. Release 0.5.0 held.

**Cause.** A first attempt left no stub, since only a revival was thought to undo one. A sole voter can go back with none.

**Fix.** Each letter of a sole voter leaves a stub. Replicated partitions still leave none for a first attempt: to go back unnoticed, most of their disks and the catalogue's would have to do so together.

Bug 1933 has since kept those stubs only for clients that do not mark a resent commit.

**Test.** The script, since it needs a client's lost answer and five disks that go back. Script in CI: wrong/letter-doubles-while-its-receiver-is-down

**Cost.** A read and about 40 bytes at the receiver for each letter of a lone partition, for a week.
