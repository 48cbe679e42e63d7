# 1784. A takeover could not write to a catalogue that was led at home

Status: fixed
Found by: the tester of regions

**How it showed.** With the link down, the survivor said that the catalogue does not answer, though it reached two of its nodes.

**Cause.** Only the catalogue's leader saves a list, or gives a note, and the third node kept it in office.

**Fix.** A caller that has had no answer in 250 ms asks the same nodes to pass its call on to their leader. That head start spares the leader three copies of every call. A takeover's check accepts a node that has a leader.
The first fix covered only lists and notes. The takeover then ended, but no range was served, since reconciling calls the catalogue too. Those calls now take the same detour.

**Test.** `a_follower_of_the_catalogue_passes_on_what_only_its_leader_can_answer`.

**Cost.** One more call and one more field between nodes, which a catalogue of 0.6.0 does not act on. A catalogue that is down takes 250 ms longer to count as that.
