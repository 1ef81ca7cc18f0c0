# The last 32 rebuilds of a backlog lost their order

Found by a failure of `TestRepairBeginsWithTheFewestSurvivors` on a loaded machine: 21 of 29 allocations with 8 survivors were rebuilt, and 25 were required.

**Cause.** A node ranks its backlog every 5 s. Once at most 32 rebuilds remained, it discarded the ranking, although a throttled node does not start them all at once.
A test in virtual time reproduces that inversion. That it caused this failure is inferred: a ranking request that times out after 1 s can also misorder groups.

**Fix.** The last ranking stays until the next one.

**Test.** `TestRebuildOrderHoldsUntilTheBacklogEnds`.

**Cost.** A later short backlog is ordered by an outdated ranking instead of none.
