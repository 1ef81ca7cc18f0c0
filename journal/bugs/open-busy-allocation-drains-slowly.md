# The busiest allocations fail at 40,000 op/s, and drain slowly

Status: open, without an expected-failure test. No answer is wrong.

**How it showed.** [At full size](../time-at-full-size-with-busy-allocations.md), after [the fix for stalls](../busy-allocations.md), 5,138 operations failed at 40,000 op/s. Of those, 85% were in the three busiest allocations, and nearly all were writes through a home.
After 10 s at 100,000 op/s, the p99 of saves needed 30 s at 12,500 op/s to fall below a second.

**What is known.** The simulator, and 1,000 clients on one machine, recover within seconds, so neither reproduces it. The benchmark retries each operation for 30 s, which keeps the offered load above its nominal rate for that long.
The run has no figures for each home, so it cannot tell a saturated gateway from saturated members.

**Next.** Record each home's CPU, queue and batch size in the studio benchmark. Then give the simulator those costs.
