# 1894. Suspended nodes that were named with `--off` save commits that are lost, if all who could renew their lease wake together

Status: open
Found by: the tester of the regions' fixes

**How it showed.** In one case the survivor had been replaced, and all three members slept. In the other two zones slept, each with a voter and a node of the catalogue, and both were recovered in the third. The sleepers woke, reached only one another and a client, and confirmed commits.

**Cause.** A [paused node](../replication/pauses.md) gives its lease up. All members' answers, or a quorum of the old catalogue, then give it a new one.

**Fix.** None. Take the same pause with no recovery: three members sleep while the catalogue is out of reach, or two zones sleep while the third is dead. The sleepers hear exactly the same as they wake, and must serve, since a partition that has all its members never waits for the catalogue, and a lost zone stops nothing.
So to close this, every pause of a whole partition would have to wait for the catalogue, and every pause of the catalogue for all three of its nodes or an operator. That was not built. The manual briefly called any suspended machine safe to name, which no release said, and now gives these two cases.

**Test.** `lose/woken-nodes-that-were-named-off-save-a-commit-that-is-lost`, and with `zones` or `recreated`. All are expected to fail.

**Cost.** None.

**A second reader** agrees that the sleepers cannot tell the two runs apart, but calls this a trade-off and no proof. A forced recovery could refuse a survivor that the catalogue knows to have been replaced, which is the first case.

**That was tried, and failed.** With [the patch](../patches/refuse-a-replaced-survivor.patch), `force-recover` refused the first case, and named the only way left: restore a backup, and recreate the partition. The script with `recreated` does just that. The three sleepers then gave the old value and confirmed three commits, all of which were lost. So the refusal only moves the loss to another command, and takes a recovery away from an operator whose three nodes really are gone. It was not kept.

Nor can any check in a command help. Some command must let a partition go on when all its members are lost, and the sleepers hear nothing of it, whichever that is. Only their own wait for the catalogue would, and the manual promises that commits never wait for that.

**A second attempt** found that the sleepers did not even ask a catalogue that they could reach. That part is fixed, as [1996](1996-woken-members-save-before-they-hear-the-catalogue.md). What is left needs them to be cut off from it for 2 s as they wake, or to have a quorum of it among them.
To make that wait endless is now one constant, and by reading would end the cases but `zones`. It was not done, since a partition that has all its members is promised to serve without the catalogue.
