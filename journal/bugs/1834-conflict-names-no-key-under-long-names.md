# 1834. With UUIDs for names, a failed `add` names no key

Status: fixed
Found by: the tester of the clients

**How it showed.** A commit adds to two counters whose keys begin alike, and one holds text. The conflict has no `lane` and no `key`.

**Cause.** A store quotes 128 bytes of the stored key, and the group's and lane's names take about 110 of those. The client cannot tell the two apart.

**Fix.** If a store cuts the key short and names no condition, its message ends with a hash of the whole key. The client finds its own key by that, and takes the hash out. With no hash, as from 0.6.0, it goes by the quote as before.
The client also read the copy's number only from a quote that had the whole lane, and took 1 otherwise. It now reads the digits alone.

**Weighed.** A longer quote would be kept with each of 32,768 verdicts, and would still fail for keys that share more. A typed detail would change the stored verdicts and the wire.

**Test.** `a_failed_add_is_named_however_long_its_names_are`. promise/conflict-names-no-key-under-long-names first showed it.

**Cost.** Up to 41 bytes more in such a verdict. A client of 0.6.0 shows them in its message.
