# Read-ahead is bounded by the link's rate, and has no queue

Status: current

## Problem

A mount requested 16 times the bytes that a program had read, up to 24 MiB, at once. On 100 Mbit/s with 40 ms, six seeks that read 2 MiB each took 0.7 to 3.8 s, and downloaded 163 MiB.
It followed one position in a file, so a program that alternated between two tracks got no read-ahead. The prefetch of the next two frames added up to 48 MiB.

## Options

| Option | Verdict |
|---|---|
| Cancel the requests at a seek | Not built. A member answers at once from its cache, so the bytes are already in its socket |
| A queue with priorities in the client, which a seek or close empties | Not built. It needs owners for shared blocks, promotion when a read reaches a queued block, and a call from each close |
| **Only a read starts read-ahead, and only while few bytes are in transit** | Chosen. There is nothing to cancel. A reader that pauses gets no further bytes, but each of its reads adds a window, up to the same 24 MiB |

`transfer.Window` admits the bytes that were delivered during a fetch, scaled to the least latency plus 100 ms. The mount has one for each allocation, and the Go client, the CLI and the gateway one for each download.
Busy disks shrink it too, which costs them no seek, because [the run](disk-runs.md) is independent of the window.

- **Wrong guess: one stripe is a sufficient minimum.** A lone stripe measures the rate without the idle round trip after it, so the window never grew. One stream used 76% of 100 Mbit/s in virtual time; with a minimum of two, over 90%.
- A target of 250 ms instead of 100 gave 52 to 76 Mbit/s against 51 to 63 on the emulated link, in eight runs each. That is within their spread, and each seek would pay for it.
- With that minimum, the six seeks below took 0.74 to 1.24 s and downloaded 45 to 48 MiB. A stream now reads no further ahead than the window, or than it has read. On a fast link the window is the larger.
- A download of a known length now starts with 8 stripes instead of 2, so 8 MiB take one round instead of two.

## Result

The six seeks took 0.62 to 1.22 s and downloaded 38 MiB, in one run on a busy machine. In virtual time, one and three streams of a file use over 90% of 10, 100 and 1,000 Mbit/s.
At 10 Mbit/s, a seek still waits up to 2.5 s for the two stripes in transit.

Uploads have no such window, and [yield to small calls](uploads-yield.md) instead.
