# A false conflict during a recovery

**Symptom.** Schedule 4191 of the simulator gave a write base version 3, although version 5 had been acknowledged 0.7 s before it began.

**Cause.** The fast path had decided versions 4 and 5, and their `Commit` was lost. The next ballot kept versions 3 to 5. Its first `Accept` carried a certificate
for version 3 only, which was therefore its first decision. A write that began before the second decision took "the last batch decided by then".

**Fix.** A ballot's own decisions date a write only once they include every kept batch. Until then, the members' logs do. The next 12,000 schedules pass.
