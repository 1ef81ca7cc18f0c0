# What format 3 and the rules against losses cost

Status: record

Format 3, SHA-256 digests, witnesses, reply logs and replicated results all add work to a save. Before any speed work, we measured them together (86e6276) against the last release with format 2 (9d44eb3).
The runs alternated on an otherwise idle 32-core VM, with fsync and internal TLS on. None had an error or a wrong answer.

```sh
DURATION=4 WARM_UP=1 scripts/bench-ostraka.sh studio put-4k get-4k put-64m
```

| Workload | 9d44eb3 | 86e6276 | Ratio of medians |
|---|---|---|---|
| Studio mix, op/s | 25,867; 30,946; 34,859 | 28,898; 30,135; 31,667 | 0.97 |
| Its CPU for each operation, µs | 655; 541; 507 | 595; 574; 572 | 1.06 |
| PUT 4 KiB, op/s | 14,964; 16,809; 18,522 | 15,373; 16,772; 17,298 | 1.00 |
| Its CPU for each operation, µs | 1,112; 951; 906 | 1,068; 991; 1,012 | 1.06 |
| GET 4 KiB, op/s | 88,676; 89,978; 89,776 | 82,240; 89,524; 87,500 | 0.97 |
| PUT 64 MiB, MiB/s | 784; 1,072; 736 | 1,024; 768; 768 | 0.98 |

Only the GET's median is outside the earlier release's range, so a cost of a few percent is possible but not shown. The changes were not measured separately.

## With admission, wide batches and the new storage features

The same comparison at 8d1f6b0, on a noisier VM: its host withheld up to 18% of the CPU time in the first run of 9d44eb3, and up to 8% in the first two of 8d1f6b0. The third runs had none withheld.

| Workload | 9d44eb3 | 8d1f6b0 | Ratio of medians |
|---|---|---|---|
| p99 of PUT 4 KiB at 200 op/s, healthy, ms | 5.1; 5.0; 4.5 | 3.8; 3.4; 3.4 | 0.69 |
| The same with one node paused | 6.2; 6.4; 5.9 | 5.8; 3.6; 4.0 | 0.65 |
| p99 of a save in the studio mix at 25,000 op/s, which nearly saturates this VM, healthy | 37; 43; 33 | 157; 65; 35 | 1.77 |
| The same with one node paused | 36; 163; 44 | 33; 21; 34 | 0.75 |
| Studio mix, op/s | 19,450; 28,126; 29,492 | 24,950; 23,235; 27,839 | 0.89 |
| CPU for each PUT of 4 KiB, µs | 1,172; 964; 903 | 1,198; 1,238; 1,163 | 1.24 |
| CPU for each GET of 4 KiB, µs | 184; 178; 155 | 258; 227; 227 | 1.28 |

So a lone save is faster, but the peak is lower. [Wide batches](wide-batches.md) explain part of the PUT's cost. **The GET's is unexplained.**
We suspected the mutex of the gateway's admission, but a build without admission took 199, 219 and 200 µs against 205, 206 and 208 with it.
The next step is to bisect from 86e6276.
