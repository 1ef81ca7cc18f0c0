# The baseline

Status: record

Commit `14adb3b2b2b748b88b05030a5866b3aaf42da6e6`: the first version that saves and opens files on a 6+4 cluster, with repair and rollback.
Later versions are measured against it. All figures are from a 32-core AMD EPYC VM that ran nothing else (its host had other tenants), with fsync and TLS on.

## 30 nodes, 1,000 allocations, 60 s

`ostraka dev up --nodes 30`, then the baseline's own `ostraka bench --allocations 1000 --duration 60s`: the studio mix through the Go client, closed loop, 128 in flight. One run.

| Operation | op/s | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| get | 8,580 | 4.89 | 14.46 | 19.71 |
| stat | 4,772 | 4.83 | 14.21 | 19.07 |
| put | 3,620 | 10.49 | 22.91 | 29.05 |
| delete | 909 | 6.46 | 20.86 | 27.52 |
| list | 954 | 5.25 | 15.81 | 21.38 |
| all | 18,835 | 5.89 | 18.94 | 25.34 |

**0 wrong answers and 0 errors** in all phases. 14,461 writes got a legal conflict, because they overlapped another write of the same path.

## 10 nodes, through S3

`SERVER=baseline-binary scripts/bench-ostraka.sh`, with a later load generator. Three runs of 3 s. The last four rows are from another series, in which the hypervisor withheld at most 1% during them.

| Workload | Runs | CPU µs per operation, whole machine |
|---|---|---|
| Studio mix, op/s | 23,039; 23,821; 24,120 | 813 |
| PUT 4 KiB, op/s | 12,644; 12,714; 12,720 | 1,454 |
| GET 4 KiB, op/s | 60,167; 58,823; 59,414 | 318 |
| GET 64 KiB, op/s | 52,871; 50,575; 52,773 | 393 |
| One connection, PUT / GET, p50 ms | 1.58 / 0.58; 1.61 / 0.60; 1.53 / 0.60 | |
| PUT 64 KiB, op/s | 6,843; 6,835; 6,918 | 2,609 |
| PUT 64 MiB, MiB/s | 683; 704; 789 | |
| GET 64 MiB, MiB/s | 3,755; 3,861; 3,840 | |
| One bucket, 500 writers, 3 gateways, PUT/s | 17,208; 16,690; 18,227 | 692 |
