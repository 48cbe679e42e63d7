# 137. After a restart, a repeated commit that had changed nothing ran after all

Status: fixed
Found by: the tester of the store

**How it showed.** A put that `skip_unchanged` had dropped, and a conflict, were sent again after a restart, and replaced a later
value.

**Cause.** Their answers were only in memory, since such a commit may write nothing.

**Fix.** A repeat can end otherwise only once something has changed, and a change has a record. So that record lists the client with
no commits and the number that it used. Earlier releases skip such a listing. After a restart the repeat is refused as `superseded`.

The first form of this noted the number when the commit was answered, and forgot it once it was put in a batch. That left three holes, two of which
testers had read in the code:

- A change that was ordered before the answer did not list it. The order stage now notes it, in `pipeline/order/used.rs`.
- A batch that was refused took its listings with it. They are now owed again.
- A clean close dropped them. A lone store now puts them in the manifest, if the close writes one anyway.

A tester then read that a commit which the state made invalid, as the limit on rules can, was not listed either. It now is, with a test that failed before.

The gate also charges listings for their room. An identity that one of the project's clients made is still listed only once its answer is due.
Those repeat only what had no answer, and listing them sooner would turn conflicts in flight at a failover into refusals.

**Test.** `unchanged::a_repeat_does_not_replace_a_later_value_after_a_restart` failed on 0.2.0. Three more tests in that file, one for each hole,
failed on the first form with "the repeat ran". `lose/retry-runs-after-restart` holds.

**What failed.** No fix is possible for a crash that comes before any later record. Take two histories. In one, a commit is answered as a conflict, the node
crashes, another commit makes its condition true, and it is sent again. The other is the same without the first attempt. A commit that changes no shard
must write zero bytes, so the node starts from the same bytes in both, and gets the same requests. It must run the commit in the second, so it runs it in the first.
The same holds for a kill of all three copies, and for a close of a store that nothing changed, which must not write either. Bounded memory likewise
limits how many names can wait for a record.

An election with a copy still running is not covered by that proof, so a fix for it was built, in about 75 lines, and run in the cluster simulator. Every copy kept the used numbers that no saved
record had. They rode in the trailer, which 5e87bd0 skips, on the round of heartbeats that confirms the lead before the answer. Votes carried them too, since the follower that was not told may win. The
winner took them for used. It was not kept:

| Case | With the attempt |
|---|---|
| The leader is killed; the same with only one follower told, in 20 seeds; a rolling restart | The repeat was refused, as it should be |
| The leader and the one follower that was told both restart | The repeat ran. They hold it only in memory, so the proof above applies |
| A put is in flight at a failover, with a conflict of the same client behind it | Both were refused as `superseded`. Without the attempt the put is saved, and the conflict repeats |
| 1,000 clients have had a conflict, on links of 50 KiB/s, with heartbeats charged for their size | The partition lost its leader, and had none a minute later. With 100 clients it kept it |

The third could be mended by sending each number with the entry that it was judged after. The fourth could be only by a cap of a few kilobytes, or by a further step in each election: a vote must
bring all that the voter was told, and must be quick. So the fix would hold for about a hundred clients, and would put data on the messages that keep a partition alive.

A conflict's listing is also left out past 32,768 waiting clients, and put off when a full disk has no room for it. 32,768 long names take over 4 MiB, which would be the room that frees such a disk (47).

**Cost.** A record grows by the name of each client whose last commit changed nothing, and the table of clients holds those too. With your own identity,
a conflict whose answer is lost in a crash ends as `superseded` more often. Speed was not measured.

**The rest of the fix.** The proof assumes that both histories get the same requests. With `born` they do not: the repeat names a fence that is gone, and is only looked up
([identities](../clients/identities.md#one-fence-for-each-commit)). The clients send it with every identity that they make. The three tests that were expected to fail now send it, and pass.
For an identity with no `born` the proof stands, so its first answer is *unknown* (1037), and `without_born_such_a_repeat_runs_once` shows it.
