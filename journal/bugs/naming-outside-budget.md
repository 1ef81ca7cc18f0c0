# A write key could fill a node's disk queue with names

Found by a model's review of the disk queue. It was not shown with real processes.

**Symptom.** While the disk workers were busy, a modified client's `NameAllocation` requests could use memory without a bound.

**Cause.** A write grant sufficed to queue the request, and only the worker denied a user. The budget of deferred requests does not cover it.

**Fix.** A user's request goes to the authorization, which is bounded for each connection, and denies it.

**Test.** `TestUserCannotQueueANamingForTheDisk` covers the condition, and fails without the fix.

**Cost.** None.
