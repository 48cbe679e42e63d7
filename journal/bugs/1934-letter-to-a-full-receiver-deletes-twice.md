# 1934. A letter to a full receiver applied twice, and deleted a key that had been saved again

Status: fixed
Found by: the fixer of 1933, by reading, and then shown by its own fixer

**How it showed.** A lone node's letter deleted a key on a full disk. Room was made, and the key was saved again. The sender and the catalogue went back to snapshots, the client's own retry ran, and the key was gone. With a disk that was never full, the sender stopped and the key stayed.

**Cause.** A full partition took no [note](../control/notes.md), and the delivery went on without one. So nobody could show that the sender's disk was old. A letter with a put could pass in the same way if room came between the two calls.

**Fix.** No letter of a sole voter is delivered without its note. If the note is refused, the letter waits, as it would have. But a letter that adds no data must get through, so its note draws on the reserve, as that letter does. Such a note goes as a list of one commit, which a receiver of 0.6.0 takes on a full disk too. The script was run once with such a receiver, and held.

| Not chosen, on paper | Why |
|---|---|
| A full disk takes every note | Letters that cannot apply then end its dumps (1188) |
| A stub for each letter that only deletes | Stubs outlast an erasure (1145), and a full disk has room for few |
| A third partition as the witness | There may be none |

A full *sender* still takes no note of a lone receiver. Letters are kept for a while, and come again if the receiver's mark has gone back.

**Test.** `only_a_delete_that_follows_no_put_may_pass_a_full_disk`. Script in CI: lose/letter-to-a-full-receiver-deletes-twice

**Cost.** A full disk saves one more small commit for each round of a lone sender's deletes. Every sender pays one look at each delivery's operations: a lone one's CPU for a letter was 27 to 29 µs, before and after.
