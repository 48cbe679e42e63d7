# 136. The example dropped both messages when two authors used one id

Status: fixed
Found by: the tester of the clients

**How it showed.** Two members in different partitions each sent a message with id `0` before the relay ran. Both were saved, and neither was
delivered.

**Cause.** The id's key named only the chat, so at the destination each message passed for a repeat of the other.

**Fix.** The key names the author too. A name with `/`, which could make two such keys equal, is refused.

**Test.** `testing/reproductions/lose/chat-drops-message-with-same-id.py`, which has since been ported to [letters](../groups/letters.md). Without the fix Ada saw only her own message.
`lose/chat-drops-message-with-same-id` holds.

**What failed.** Nothing was tried before this.

**Cost.** A longer key. A send that is repeated across the change of layout is saved twice, as the steps of the upgrade say. To honour the old key too would bring the bug back for its id.
