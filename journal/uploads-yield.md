# An upload on a slow link yields to small calls

Status: current

## Problem

On 10 Mbit/s, a save of 20 kB took 4 times as long beside an upload, although it has its own connections. The upload's connections keep the link's queue full, and the save's burst of 100 kB loses packets there.

## Options

One mount on an emulated link with 10 Mbit/s, 40 ms, a queue of 50 ms and CUBIC. It writes 18 MiB, and meanwhile saves 20 kB with `fsync` after each pause of 0.7 s. Each row is one run on a busy machine.
Alone, that save takes 0.18 to 0.32 s.

| Option | Saves | Median, s | Slowest, s | Upload, s |
|---|---|---|---|---|
| No change | 16 | 0.96 | 1.27 | 28.3 |
| One bulk connection to each member instead of up to four | 17 | 0.77 | 1.13 | 27.8 |
| That, paced to 88% of the link, whose rate was given by hand | 24 | 0.55 | 0.58 | 30.8 |
| The upload yields at an `Accept` | 24 | 0.54 | 0.76 | 31.9 |
| **It yields at a `Read` too** | 29 | 0.34 | 0.60 | 33.6 |

- **Wrong guess: a paced upload leaves the queue empty, which suffices.** The save's burst is larger than the queue, so it needs the whole link and not 12% of it. Even a perfect estimate of the rate would give only the third row.
- A yield at the `Accept` comes too late, because the queue is still full. The lookup before it gives the queue one round to drain.
- A smaller window of stripes was not built. One stripe is 2 s of this link, and is in the kernel at once.

So a foreground call sets `SO_MAX_PACING_RATE` on the slow, backlogged bulk connections, to an eighth of their rate for three round trips. That needs no privilege and no queueing discipline.
The saves' own bytes explain about 1 s of the upload's further 5.3. Constant small calls can cost it almost half of its rate. A gateway never yields, because its small calls belong to other users.

## What remains

A save above 256 KiB shares the bulk connections, and waits behind the stripes in them. A save that is forwarded to a home yields only at its lookup. Other systems than Linux do not yield.
