# 1032. With no purge, an erased group's name stays on disk if it has just sent a letter (new with 905)

Status: fixed
Found by: the tester of the fixes of letters

**Promise.** retention.md: "An erased group's name goes too". guides.md, for erasing with no purge: "For a whole group, `erase` does both". The first lies in the section on purges, so this is a weak find.

**Trigger.** A group sends a letter, and is erased within 5 minutes. `erase` exits 0.

**Seen.** With a history of 3 s, the name is in a table and manifests after 30 s (2 of 2). After 680 s it is still there, and in a new shard log too (1 of 1). With no letter it goes (1 of 1).

**Cause.** With `is_erased`, `release_in` spares the letters *from* the group. Their later release writes the name again, and nothing compacts after it.

**Tried.** An erasure now has the sender's shard compacted when its kept letters go (1019). The name then left logs and tables, but stayed in the manifest's pages.
Each requested compaction now renews those, as only a purge did: `a_compaction_leaves_a_deleted_key_in_no_page_once_history_has_passed`.
The short wait cannot hold beside 1019: a kept letter has its sender's name, and must stay until its receiver cannot lose it. The manual had said that the name goes, with no word of a purge, and now names one.

With `long`, the script now holds (1 of 1), so the name does go with the letter. To let those letters go sooner would lose them to a lone receiver that starts on an older disk.

**Fix.** `erase` *disowns* the letters that the group keeps: they go, with their ids, to an outbox that has only the pair's hash. [The decision](../groups/ordered-compactions.md#an-erased-senders-name) says why not every outbox lies there.

**Test.** `an_erased_senders_name_leaves_its_tables_though_its_letters_can_come_again`, `a_receiver_that_goes_back_gets_an_erased_senders_letters_before_its_later_ones`, and the storm `so_it_does_while_its_sender_is_erased`. `secure/erased-senders-name-stays-in-its-letters` holds.

**Cost.** An erasure writes the group's kept letters once more. Each round of a courier makes one more scan, which is nearly always empty. A disowned letter that comes again and cannot apply names its sender by position. Below level 5, and for a letter that 0.4.0 posted, the name stays until the letter goes.
