# A pause just after an accept hid the age of the first request

Found by repeated runs of the project's tests.

**How it showed.** `TestS3/abandoned-part` and `abandoned-last-writer` failed in 2 of 20 runs at a load average above 200: a write that had waited at a paused gateway replaced a later save.

**Cause.** By reading: a new connection's counter of 0 bytes was taken for a kernel without that counter, so the gateway tried a read after it had found no data. If the pause began between the two, that read returned the request without a time.

**Fix.** The counter of segments shows that the kernel has both, so the read waits for the next measurement.

**Test.** `TestNewConnectionIsNotReadBeforeItHasData`.

**Cost.** None.
