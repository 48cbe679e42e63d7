# 953. Replace without the catalogue leaves two voters

Status: open
Found by: the tester of replication

**P59, P65, P156.** The manual says that `replace` "waits" while the catalogue is down.

**Trigger.** A live node is being replaced, and the catalogue is down when the new one catches up. Then one other machine dies. A copy takes hours, so the outage may begin long after the command.

**Seen** in 3 of 3 runs. The healthy old node loses its vote, and the new one cannot gain one. One death then stops all commits and reads, though three current copies run. It lasts after the catalogue returns. Only the dead machine, or `force-recover --accept-data-loss` and a new epoch, ends it.

**Control.** With no `replace`, commits go on.

**Cause.** `Leader::change_members` (crates/replication/src/leader/mod.rs) asks `Inquiry::list_voters`, which holds back only promotions. `Membership::next` demotes the leaving voter first.

**The finder's proposal.** List the replacement first, and demote a leaving voter that is not away only once that list is taken. Growth already does so.

**Elsewhere.** `drain` passes while the catalogue is down, though a restart of over 5 s then leaves two voters.

Expected to fail: stuck/replace-without-the-catalogue-leaves-two-voters
