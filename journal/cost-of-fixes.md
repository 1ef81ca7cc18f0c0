# What the bug fixes cost together

The format 2 release and the fixed code ran alternately, three times each, on one otherwise idle virtual machine with 32 cores (AMD EPYC), with fsync and
internal TLS on. Each run was `scripts/bench-ostraka.sh WORKLOAD` on a new cluster of 10 nodes. None had an error or a wrong answer, and nothing was tuned.

| Workload | Figure | Release | Fixed |
|---|---|---|---|
| `studio` | op/s | 29,547; 30,219; 30,852 | 28,361; 27,453; 28,709 |
| `studio` | p99, ms | 11.8; 10.8; 10.4 | 11.5; 12.4; 11.5 |
| `put-one` | p50, ms | 1.48; 1.48; 1.65 | 1.76; 1.38; 1.70 |
| `put-paused` | p99 with one node paused, ms | 6.1; 4.8; 5.2 | 6.3; 5.5; 5.9 |
| `get-64m` | MiB/s | 6,182; 6,534; 6,534 | 6,336; 6,496; 6,394 |
| `get-64m` | p99, ms | 242; 233; 232 | 285; 279; 283 |

The median of the studio mix is 6% lower. The host withheld 2 to 9% of the CPU in those runs, and 0 to 1% in the release's, so part of that may be noise.
The p99 of large downloads is a fifth higher.

An earlier series, before the last fixes, had 6,363, 27,718 and 27,716 op/s for the release, and 18,169, 27,189 and 25,850 for the fixed code. The host withheld
50% and 22% of the CPU in its first pair.

Not measured here: writes with three members down, which take two more round trips; concurrent writes of one path; and the CLI's large uploads, which now
compute an MD5. [Each bug's entry](bugs.md) has its changes of availability, format and protocol. The format, wire and cluster versions are unchanged.
