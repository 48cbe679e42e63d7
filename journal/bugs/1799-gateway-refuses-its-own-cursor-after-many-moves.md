# 1799. After many moves, a gateway refused the cursor that it had given

Status: fixed
Found by: a public report about another product, tried here

**How it showed.** After 1,900 moves a cursor of all groups had 71,000 bytes, and a feed from it got 414.

**Cause.** A cursor lists each partition's positions, and could travel only in a URL.

**Fix.** `POST /v1/watch?groups` takes it as its body. A longer head would only move the limit, and proxies have lower ones. Nor can a cursor leave its positions out, since no store keeps which it had at an earlier `seq`.

**Test.** `test_a_cursor_of_any_length_can_be_posted`, and stuck/gateway-refuses-its-own-cursor-after-many-moves, which now posts a long cursor.

**Cost.** A caller with such a cursor must use the new form.
