# Any key could exhaust a controller's memory

Status: current

Found by an independent test of the guards, by a model (`guards_map_watch_exhausts_controller_memory`).

**Symptom.** 16 requests of 2 MiB from a key without grants raised a controller's peak memory by about 4 GiB.

**Cause.** A user's map request was decoded into the heartbeat's type, where three bytes become a finding of 96. By reading, unread replies and bodies that
never arrive had no bound either.

**Fix.** A user's body has at most 4 KiB and 10 s. Unread replies to users share 512 MiB, of which one key can have half.

**Test.** `TestLargeRequestOfAUserIsRefused`, `TestUnreadRepliesLimitOnlyTheirKey`.

**Cost.** Clients of a key with 256 MiB of unread replies get `ErrUnavailable`, and retry.
