# 928. Catalogue node says a saved key is absent

Status: fixed
Found by: the tester of stress

**How it showed.** A read that named no partition reached a catalogue node, and found a saved key absent.

**Cause.** It ran on the catalogue's own store.

**Fix.** A catalogue node refuses every read that does not name the catalogue.

**Test.** `fleet::catalogue::the_catalogue_answers_no_read_that_names_no_partition`.

**Cost.** None.
