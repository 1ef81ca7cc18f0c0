# What the fixes to the format 3 release cost

Status: record

The release (ddfcc8e) and 81f125a0 ran alternately on a 32-core VM that ran nothing else, with fsync and internal TLS on. None of the runs had an error or a wrong answer.
The second commit has the certificate for each write that fewer than ten members accept, and the shared deadline. The changes were not measured separately.

```sh
DURATION=5 WARM_UP=1 scripts/bench-ostraka.sh studio put-4k
DURATION=5 WARM_UP=1 KILLED_COUNT=1 scripts/bench-ostraka.sh studio put-4k
```

| Workload | ddfcc8e | 81f125a0 | Ratio of medians |
|---|---|---|---|
| Studio mix, op/s | 19,930; 23,222; 28,351 | 21,708; 25,358; 27,167 | 1.09 |
| The same with one node down | 18,846; 27,168; 29,580 | 21,552; 24,566; 24,696 | 0.90 |
| PUT 4 KiB, op/s | 10,232; 11,572; 14,417 | 8,782; 11,585; 12,725 | 1.00 |
| The same with one node down | 12,320; 12,278; 14,091 | 9,218; 11,370; 11,815 | 0.92 |
| Its CPU for each operation, µs | 1,143; 1,184; 1,109 | 1,413; 1,325; 1,337 | 1.17 |

The host withheld up to 18% of the CPU time in the first runs, and up to 4% in the third. So the healthy figures show no difference beyond the noise.
With a node down, each small save takes a second round, and its throughput and CPU time are outside the release's range. The mount was not measured here.

## With format 4

The same method, with a80a3508, which also has format 4. No run had an error or a wrong answer.

| Workload | ddfcc8e | a80a3508 | Ratio of medians |
|---|---|---|---|
| Studio mix, op/s | 30,333; 30,248; 28,420 | 28,126; 29,208; 27,646 | 0.93 |
| PUT 4 KiB, op/s | 14,000; 14,595; 14,691 | 13,142; 11,219; 12,451 | 0.85 |

With 15d5827d, which also computes the MD5 of each new file:

| Workload | ddfcc8e | 15d5827d | Ratio of medians |
|---|---|---|---|
| Studio mix, op/s | 31,769; 31,452; 32,208 | 30,025; 30,091; 29,582 | 0.95 |
| PUT 4 KiB, op/s | 15,522; 15,604; 15,807 | 14,244; 13,666; 13,260 | 0.88 |

With 026d8dc9, shortly before the release. The host withheld 33 to 50% of the CPU time, so this series shows little:

| Workload | ddfcc8e | 026d8dc9 | Ratio of medians |
|---|---|---|---|
| Studio mix, op/s | 10,242; 13,248; 7,627 | 10,826; 6,847; 8,338 | 0.81 |
| PUT 4 KiB, op/s | 5,742; 6,670; 4,403 | 4,902; 3,601; 4,511 | 0.79 |

With dfdae0fc, while the host withheld none. No run had an error or a wrong answer:

| Workload | ddfcc8e | dfdae0fc | Ratio of medians |
|---|---|---|---|
| Studio mix, op/s | 24,385; 30,409; 30,136 | 27,753; 27,994; 30,746 | 0.93 |
| PUT 4 KiB, op/s | 13,682; 15,096; 15,207 | 13,472; 13,725; 13,600 | 0.90 |
