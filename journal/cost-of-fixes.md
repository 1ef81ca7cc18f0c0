# What the bug fixes cost together

The format 2 release and the fixed code ran alternately, three times each, on one otherwise idle virtual machine with 32 cores (AMD EPYC), with fsync and
internal TLS on. Each run was `scripts/bench-ostraka.sh WORKLOAD` on a new cluster of 10 nodes. None had an error or a wrong answer, and nothing was tuned.

| Workload | Figure | Release | Fixed |
|---|---|---|---|
| `studio` | op/s | 28,997; 32,234; 32,000 | 30,078; 30,467; 32,030 |
| `studio` | p99, ms | 12.0; 10.2; 10.2 | 10.8; 10.8; 10.4 |
| `put-one` | p50, ms | 1.46; 1.40; 1.58 | 1.69; 1.51; 1.42 |
| `put-paused` | p99 with one node paused, ms | 6.2; 5.5; 5.4 | 5.4; 6.5; 5.5 |
| `get-64m` | MiB/s | 6,387; 6,362; 6,272 | 6,022; 5,536; 6,029 |
| `get-64m` | p99, ms | 232; 236; 242 | 272; 289; 266 |

The `studio` rows have all fixes of the servers. The other rows are from an earlier series, with fewer fixes.

The studio mix is within the release's range, with a median that is 5% lower. The median throughput of large downloads is 5% lower, and their p99 is 16% higher. The host withheld up to 3% of the CPU.

Four earlier series of `studio` ran with fewer of the fixes. The first had 6,363, 27,718 and 27,716 op/s for the release, and 18,169, 27,189 and 25,850 for the fixed code; the host withheld
50% and 22% of the CPU in its first pair. The second had 29,547, 30,219 and 30,852 against 28,361, 27,453 and 28,709; the host withheld 2 to 9% from the fixed code.
The third had 30,305, 33,763 and 27,686 against 30,246, 30,640 and 31,204. The fourth had 25,045, 30,070 and 29,083 against 27,779, 29,096 and 29,254.

Not measured here: writes with three members down, which take two more round trips; concurrent writes of one path; and the CLI's large uploads, which now
compute an MD5. [Each bug's entry](bugs/README.md) has its changes of availability, format and protocol. The format, wire and cluster versions are unchanged;
the wire has two more optional kinds of message, and stores, reports and records have optional keys or fields.
