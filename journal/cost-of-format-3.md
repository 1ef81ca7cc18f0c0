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
