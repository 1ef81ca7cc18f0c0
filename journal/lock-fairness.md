# Fair locks, dead records and renewals

## Waiters

A waiter polled at intervals of up to 200 ms, and a holder that unlocked and locked again needed one round. So a busy holder could keep a lock for good: with 48 processes, the longest wait was 3 s.

| Option | Verdict |
|---|---|
| The holder pauses before it locks again | It slows an uncontended lock, and orders nobody |
| Each earlier waiter excludes later requests | A process with a shared lock whose child asks for another would deadlock behind a waiting writer. Linux does not |
| Waiters renew a lease of their own | One commit a second for each waiter |
| Only a waiter that could take the lock now excludes later waiters | Chosen. It adds no deadlock, and a wait costs one more commit |

A waiter that sees the lock stay free for 1 s removes those before it. That needs no clock of the members, and a mistake costs only the order.
The price is that a free lock waits for the next poll of its first waiter: half of the time for which it was held, and at most 200 ms.

## Dead records

The record of a killed holder stayed until the file was locked again, which never happens to a deleted file. Each prune now examines 64 lock lists, and deletes those without a renewal for 7 days.
One hour would have broken the locks of a workstation that is suspended overnight.

## Renewals

They remain commits. Renewals in the members' memory need a second quorum rule for breaking a lock, and one for restarts, and would gain nothing that a user sees.
What users saw was `ostraka log`, with an entry every 5 s, so the command omits them. All renewals of a process now fall on the same instant, and share a batch.
