# One S3 call is one write, from its arrival in the kernel

Status: current

**Problem.** The gateway treated each HTTP request as a write that began when its handler started. Five failures followed, each reproduced with real processes:

- A paused gateway applied a request that its client had long abandoned. [The first fix](bugs/abandoned-s3-write.md) refused every write whose client had closed the connection.
- That fix discarded the uploads of ffmpeg, which closes after its last byte: 0 of 10 were stored, and ffmpeg exited with 0.
- It also missed a proxy that keeps its own connection open.
- [An SDK's repetition](bugs/sdk-repetition.md) replaced a later save, or reported 503 after an applied attempt.
- A virtual-host request to an unlisted domain [changed another object](bugs/misread-s3-requests.md).

## The arrival

A closed connection does not tell an abandoned request from a finished one. The request's age does: from its true start, the ordinary conflict check protects every later save.

| Source of the age | Verdict |
|---|---|
| `TCP_INFO` after the read | Not built. The read can open the receive window, and the next packet resets the age |
| `TCP_INFO` before the read | Monotonic, but in ticks of 1 to 10 ms. A start that is one tick early gives sequential saves a false conflict, and a safety margin hides real ones |
| `SO_TIMESTAMPNS` alone | Precise, but a step of the wall clock changes the age |
| Both (chosen) | The timestamp counts only within 50 ms of the monotonic age. It was at first read only once the data was a tick old, which [misordered frames](bugs/ffmpeg-frames-at-two-gateways.md) |

`TCP_INFO` also replaces the read that finds an idle connection empty, so a request costs one further system call. `BenchmarkRoundTrip` in `netio` took 5.2 to 5.6 µs with it and 4.4 to 6.0 µs without,
in three runs on a loaded machine. A small PUT saves the three `poll` calls of the first fix.

Conditions and `last-writer-wins` turn the conflict check off, so the age alone would have lost what the first fix protected. A write that is older than 50 ms, and whose client has closed, is therefore checked in any case.
Calls on buckets have no such check, and keep the refusal.

The kernel merges unread packets. A body that trickles in during a pause therefore counts from its last packet before the pause ends, which equals a delay in the network. ffmpeg [counts from its connection](bugs/frame-at-paused-gateway.md).

## Repetitions

| Option | Verdict |
|---|---|
| Use the invocation ID as the operation's ID | Members search for that only above a version that the first sender knew, and within 4,096 batches. Another gateway lacks that version. A recorded `batch is full` would also be final |
| Search the log only for a repetition | Free for first attempts. But the search grows with the write rate, and misses a proxy's repetition and a late first attempt |
| One replicated key for each call (chosen) | It locates the result in the batch's record, and is deleted with it |

Each member looks up one more key and writes it, with about 40 bytes. To measure that, `ostraka bench --mix put=1 --rate 3000` ran for 20 s against 10 nodes, alternately without and with an invocation ID.
All processes together used 1,138, 1,452 and 1,152 µs of CPU for each PUT without it, and 1,455, 1,578 and 1,184 µs with it. The machine's load average was 80 to 105, so the cost of 3 to 28% is uncertain.

Only a success and a conflict are final. A repetition can also fail before its commit, and because of the first attempt: the upload is gone, or the quota is full.
A read of the result would leave a first attempt that is still on its way. So the gateway commits a cancellation, which returns the recorded result or ends the earlier attempts.
It carries the attempt's number, because SDKs also repeat some refusals.

The ID does not cover the content, which is unknown at an early refusal. The gateway compares the ETags instead.

## Results and pruning

Keeping whole records for an hour would fill small nodes that have a short retention. A prune instead keeps a summary of a young batch: its IDs and results, about 70 bytes for each operation.
At 30,000 writes a second even those would take gigabytes, so their count is bounded too. The default retention writes no summary.
The router's search after a failed home reads the summaries as well. Its test then showed that the search could not end at the log's head, which it had never reached before.

## Host names

No rule separates a virtual-host request to an unknown domain from a path-style request to a DNS name. The earlier guess, by the key's buckets, misread the rest.
The gateway now refuses every name with a dot that it does not know as its own. Deployments behind such a name need `--domain`, and the error says so.

## Branches on User-Agent

Only the refusal of s3fs 1.90 became a setting. The others stay, because documented clients need them with their default settings: pyarrow times out after 3 s without the early status of a copy,
boto3 after 60 s without interim responses, and rclone cannot address a key with a control character unless its listing fails as S3's does.

## What remains

s5cmd, restic and the AWS CLI 2.34 send no invocation ID, and rclone 1.73 draws a new one. The two scripts that showed the repetitions pass with the AWS CLI 2.36.47, and still fail with 2.34.24.
The project's test uses boto3, because conda-forge cannot install the later CLI beside pyarrow.
