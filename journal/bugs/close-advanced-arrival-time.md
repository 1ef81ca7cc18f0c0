# A client's close hid up to 50 ms of its request's age

Found during [work that was not merged](../unmerged-work.md), by a model.

**How it showed.** An abandoned write at a paused gateway replaced 26 of about 510 saves that had closely followed it.

**Cause.** The kernel gives unread data the timestamp of a later FIN, and the monotonic age only bounded that within 50 ms.

**Fix.** On a closed connection, a timestamp that is over a tick later than the monotonic age is ignored.

**Test.** `TestCloseDoesNotAdvanceTheArrivalTime`.

**Cost.** Such a request can count from up to 20 ms too early.
