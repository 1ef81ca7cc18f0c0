# Killed appenders delayed the others by up to 16 s

Status: current

Found by the recorded check, by a model, which kills or pauses a process with 40 queued appends.

**Cause.** A waiter evicted only the tickets before its own. Those of the dead process lay between the live ones, so each series of them took another turn of 2 to 3 s.

**Fix.** A waiter that finds several dead tickets before its own also evicts those behind it. Their owners, if alive, join again at their next poll. A single dead or slow owner disturbs no order.

| One run of 60 s with five such faults | Other appends | Over 7 s | Slowest |
|---|---|---|---|
| Before, at a load average of about 200 | 738 | 15 | 16.4 s |
| After, at about 300 | 396 | 4 | 8.5 s |

**Test.** `TestEditsAppendsAndLocks/dead-neighbors`.

**Cost.** Such an eviction costs each live waiter a further ticket and its position. Each further ticket doubles a turn, so that a slow owner finishes, and an owner that dies then delays the others by 4 or 8 s.
