# Benchmark method

Status: current

A figure is worth something only if the answers were right, the generator was not the bottleneck, and the peers got the same load.

## Load

- Allocations and paths are drawn from a table of cumulative Zipf weights; `rand.Zipf` refuses exponents up to 1. Sizes are log-uniform on each side of the
  median. A listing covers one directory of 100 paths. All paths are preloaded, and the studio mix (20 puts to 5 deletes) then settles at 20% absent paths;
  the report counts those answers, because they are cheaper than a hit.
- The open loop has Poisson arrivals. Latency runs from the intended send time and includes retries; an error is recorded at the timeout. The scheduler sleeps in
  `select(2)`, because an idle Go process rounds timers up to 1 ms. The report has the send delay, which shows a generator that fell behind.
- Latency belongs to the window in which an operation was due, and throughput to the one in which it succeeded. Otherwise an overloaded store shows the offered
  rate. Conflicts, errors and wrong answers are not throughput.
- The S3 client writes HTTP/1.1 on its own connection, without `http.Transport` or an SDK, and scans listings without `encoding/xml`.

## Checking

A file starts with a descriptor (run, allocation, path, sequence, size), which determines every other byte: each 64 KiB block is the XOR of two ranges of random
tables. Readers regenerate and compare, so neither side buffers a large file, and nothing compresses or deduplicates.

Each path is checked as a linearizable register, online, in memory that does not grow with the run. A write is *applied* once it is acknowledged or read, and
*superseded* once a write that began after that is applied, or a read that began after that returns something else. A read may return any write that was not
superseded when the read began. Each retry is a separate write, and one with an unknown outcome stays a candidate until it is seen. A listing is one read of
each path in its directory. A conflict is legal only if another write overlapped it. After the load, every written directory is listed once more.

Options for several generators:

| Option | Verdict |
|---|---|
| All write all paths | Without a common clock, a stale read of another generator's write cannot be proved. Rejected |
| Separate allocations or paths | Full checks, but the busiest file is N times less busy. Rejected |
| Each path has one writing generator; all read it | Chosen. The store sees the same contention, since a generator's connections use all gateways |

The owner checks fully. The others check content, and that their gets never go back: a descriptor also names the sequence below which all writes had finished.
They do not check absence, stat or listing entries of such paths. Ownership slightly flattens the skew of writes, because each generator draws among its own.

Not detected: some wrong orders among writes that overlap each other, and listings that are not one snapshot.

## Evidence

The tests plant 13 defects in an in-memory store, and each is reported under its kind; the same store without defects, with refusals and late writes, gives no report.

Runs of 4 s with 16 connections on 60 paths (two each, files up to 64 KiB and up to 8 MiB) gave no wrong answer on MinIO and SeaweedFS. On Garage they gave 5 in
about 3,000 operations, all on paths with concurrent writes or deletes; Garage orders writes by timestamp, and the cause was not traced. Wrong answers were first recorded at
the timeout, like errors. That made Garage's p99.9 30 s, so they now keep their real latency and are only counted. Ceph has not been tried.
