# A follower forgot the downtime of a node in a crash loop

Found by an independent test of the operator's tools, by a model, by reading.

**Cause.** A follower restarted the period of each node that was up, and dropped its earlier downtime. So after an election, the wait for the replacement of a node in a crash loop began anew.

**Fix.** A follower keeps the period of a node that has run too briefly to end its downtime.

**Test.** `TestFollowerAddsUpTheDowntimesOfACrashLoop`.
