# An allocation with thousands of clients did not recover from a stall

Status: fixed, in the simulator and with 1,000 clients on one machine. No answer was wrong. [busy-allocations.md](../busy-allocations.md) has the causes and the fix; this page has the attempts before it.

**How it showed.** At full size, the calls of the busiest allocation, with 2,400 clients, kept failing while the load stayed, and its members received about 100,000 `Prepare` a second.

**A similar state in the simulator**. 2,400 clients make 2,000 calls a second on four paths, a quarter of them writes, with up to 60 ms of jitter on each message. Four members pause for 3 s.
The goodput returns at first, and is under 100 a second 12 s after the pause has ended.

- The origins have bypassed the gateways during the pause, and keep forwarding to members: 1,000 to 2,700 attempts a second for 500 writes. The homes were not traced, and probably displace each other.
- Batches then stay undecided, and every reader of their paths asks up to ten members again and again. Those repetitions reach 30,000 a second, two thirds of all requests.
- The nodes are saturated by calls that were already admitted, so pacing cannot shorten the rounds.

Readers' recoveries are rare here, so this may not be the whole cause at full size.

## Attempts

| Change, only while the members report load | That scenario | 200 readers wait for a crashed writer: the slowest read |
|---|---|---|
| None | Collapses | 3.1 to 5.1 s |
| Readers ask one member to recover | No better | 158 reads fail |
| Their repetitions back off, up to 1 s | 30% fewer repetitions, but up to 4,100 `Prepare` a second from readers, which learn of each other's ballots later | 3.0 to 3.3 s |
| Both (`readers.patch`) | No `Prepare` from readers, and it still collapses | 3.0 to 3.1 s |

None was merged. With stable homes and a batch that the pause leaves undecided, the scenario collapses too, from its first second. Without the pause it is healthy.

Parking for 2 s once 64 reads wait was then tried with stable homes and `readers.patch`, and did not end it either. The two gateways sent up to 2,400 displacing `Prepare` a second, and the repeated reads stayed at about 20,000.
