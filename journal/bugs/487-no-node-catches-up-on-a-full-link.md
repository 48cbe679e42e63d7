# 487. No node catches up while commits fill the leader's link

Status: open
Found by: the storms of real processes, with large values and slow links

**How it showed.** With the leader's link held to 30 Mbit/s, `replace` did not end in about three minutes. In another partition it took two. In both, the
link's counter showed it full throughout. The first ended once the load had stopped. In another storm, with a slow link too, a restarted follower was still
behind after a minute. Nothing was lost. Two earlier storms had such a `replace`. Their seeds did not repeat it, so that they had this cause is an inference.

**Cause.** Commits go as fast as the link takes them to one follower. A node that is behind gets no more of the link than that one, so it never gains. It is not
413, since the links are a hundred times faster, nor 361, which needs a slow voter.

**What failed.** No fix was built. The leader would have to slow commits down for the sake of a node that is behind. So far no follower can do that, which is
what keeps a slow or sick one from holding up its partition. Left to try: push back only while the leader's own link is the limit, which it cannot yet tell.

Known issue: While the load fills the leader's network link, a node that is behind does not catch up, and `replace` does not end. Nothing is lost. Lower the load, or use a faster link.

Expected to fail: testing/cluster-sim/tests/cluster/progress.rs::a_node_is_replaced_while_commits_fill_the_links
