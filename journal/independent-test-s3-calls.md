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

## Not fixed

- boto3 sends its body 1 s after an unanswered `Expect: 100-continue`. The kernel keeps only the later arrival time, so a write to a paused gateway replaced a save of that second, in 2 of 2 trials.
  Its client was still waiting, so the order is valid. Counting from the start of the pause would give sequential saves false conflicts.
- `ffmpeg -update 1` sends overlapping PUTs to one key, and ignores each 409. The last frame was not the stored one in 5 of 5 runs, and in 0 of 5 with `last-writer-wins`.
- The answer to a repeated copy or completion has the ETag, but no checksum, which the recorded result lacks. A completion after such a part copy succeeds.
