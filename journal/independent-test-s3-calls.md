# An independent test of S3 calls

Status: current

A model that had not written [the mechanism](s3-calls.md) tested it for about 20 minutes, beside [the working copies](independent-test-working-copies.md).
It used two real gateways, and a loopback proxy that drops a response and sends the repetition to the other gateway. Another client saved the key between the attempts.

| Trial | Result |
|---|---|
| 16 kinds of write by boto3, to absent and existing keys | The later save survived each |
| The SDKs for JavaScript and C++ (pyarrow), and the AWS CLI 1.45 | The same |
| A gateway that is killed before its response, or paused until its client has given up | The same |
| ffmpeg over HTTP and HTTPS, 7 kB to 69 MB | 26 of 26 objects had the right bytes |
| 10 spellings of the host; 9 commands that read history without that right | Correct answers |

## Fixed

- **A repetition ignored a conflict.** An attempt timed out at a paused gateway, and then got its conflict. The members recorded no conflict of an unattended write, so the repetition
  replaced or deleted the other save, in 6 of 8 kinds of write. That exemption is needed only for a condition or `last-writer-wins`, and now applies only there.
- **A caller without a key still kept its connection**, for all 150 s of the trial: with a refused request every 5 s, or with a steady body. A failed authentication now ends the connection.

## Fixed afterwards

**`ffmpeg -update 1` lost its last frame**, in 5 of 5 runs: its PUTs to one key overlap, and it ignores each 409.

| Option | Verdict |
|---|---|
| No conflict check for ffmpeg | It would replace other users' saves, and an earlier frame could still win |
| Order all writes whose clients have closed | The close of a large frame waits behind its unread body |
| Restart a PUT's time when its predecessor ends | A pause of the gateway would hide a conflict |
| Order ffmpeg's PUTs by connection, and raise each base version to its predecessor's (chosen) | The last of 200 small or 30 large frames is stored, over HTTP and HTTPS |

**A write to a paused gateway replaced a save of its first second**, in 2 of 2 trials. boto3 sends its body 1 s after an unanswered `Expect: 100-continue`, and the kernel keeps only the later arrival time.
Counting from the start of the pause would give sequential saves false conflicts. But a body that nobody has asked for shows that its client has waited, so such a request now begins 0.95 s earlier.
A client that sends the header without waiting can get a false conflict during a pause. A body that arrives gradually still counts from its last packet, which the fault model lists.

**The answer to a repeated copy or completion had no checksum**, which the recorded result lacks. The gateway now reads it from that version of the file, or from the part. It is omitted only if that is gone.

## A second attempt

Another model sent raw signed requests to two gateways. Each call of six kinds had lost, abandoned and late attempts; then another write followed, and then the remaining attempts.
The allocations had the default settings, no retention, `last-writer-wins` and spreading. Gateways and nodes were killed and paused.
None of about 10,900 calls was applied twice or late, was refused, or changed its answer.

A second script paused a gateway among 24 requests, saved each key through the other gateway, and resumed it. It found two losses:

- **An abandoned HTTPS write replaced every save before its client's close.** Go's TLS client sends an alert when it gives up. That is data, so the kernel's only arrival time became that of the alert.
  The previous release had refused such a write. An HTTPS request that arrives during a pause, and whose client has closed, now counts from the start of the pause.
  Refusing it would discard ffmpeg's uploads again.
- **A FIN hid up to 50 ms.** The kernel gives the unread data the FIN's timestamp, and the monotonic age only bounded it. A timestamp that is over a tick later than that age is now ignored on a closed connection.
  The script lost 26 of about 510 later saves before, and none of 624 afterwards.

A pipelined request begins after its predecessor, so it can replace a save that was made while it waited. No S3 client that we know pipelines writes, and the manual now says so.
The alert still hides a save within a pause of less than 200 ms.

## A third attempt

A third model tested for about 30 minutes, in two periods, beside [the working copies](independent-test-working-copies.md#a-third-attempt). It put real clients behind its own proxies and nginx 1.31, with two gateways.

| Trial | Result |
|---|---|
| 7,732 truncations of 16 requests from boto3, the AWS CLI, rclone, s5cmd, ffmpeg and pyarrow | None was applied |
| 96 calls by boto3 with a lost or late first attempt, while the allocation became read-only, spread or `last-writer-wins`, got a quota, or the key was renamed | Each was applied once or not at all, as its answer said |
| 200 calls without retention, repeated after prunes that three members missed, and after nine disks were emptied in turn | No later save was replaced, and the members had one history hash |
| 288 requests to a paused gateway, whose connections were reset before or after another save | Each save survived |
| 160 conditional calls by boto3 and the SDK for Go, whose response was truncated | None was applied twice. boto3 takes a bare status line for a DeleteObjects without errors |
| Multipart uploads by the AWS CLI, s5cmd and rclone, with a lost or late part or completion | The gateway replaced no save. But rclone deleted one: see below |
| 245 runs of ffmpeg across three restarts of the gateway; a stream of 0.6 kB/s; a stall of 70 s | Each run that exited with 0 was stored |

**Behind a proxy that pools its connections, 13 of 20 sequential uploads by ffmpeg were discarded.** The gateway ordered ffmpeg's PUTs by their connections,
so one on an older connection got 409, however long after its predecessor it came. ffmpeg exited with 0.

| Order of a PUT | Sequential uploads lost, of 20 | Last of 100 frames lost behind nginx without a pool, of 10 |
|---|---|---|
| Its connection | 13 | 0 |
| Its connection if that has only this request and `Connection: close`, else its handler | 0 | 5. This nginx omits that header |
| Also its connection if it is the first request, and arrives within 50 ms (chosen) | 0 | 0 |

A pool still reorders frames that are milliseconds apart, and the gateway has no evidence of their order: the last frame was lost in 1 of 10 runs behind nginx, and in 9 of 10 behind Go's `ReverseProxy`. At 25 frames a second, none of 10 was.

These remain, each with an expected-failure test or a sentence in the manual:

- **rclone deletes a save that follows its upload**, because its HEAD then finds another size or ETag. Its DELETE is a valid new write. `--s3-no-head` avoids it.
- A proxy's copy of a first attempt looks like that attempt. In 17 of 96 such calls, one copy was refused although the other was applied. A cancellation would add a commit to every refusal.
- Results end with their bucket, and DeleteBucket has none. A repetition deleted a bucket that had been created again, and a repeated PUT replaced a save in one.
- A call whose first attempt was truncated begins with its repetition, so a save between the two is no conflict.
- The superseded frames of `ffmpeg -update 1` keep their share of the gateway while they wait. With 1,500 frames and a pause of 1.2 s, the last frame was not stored in 3 of 4 runs, and the log showed `SlowDown`.
- nginx discards each upload of ffmpeg by default, because the client closes before the response.
