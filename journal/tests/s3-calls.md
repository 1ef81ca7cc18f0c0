# An independent test of S3 calls

Status: current

A model that had not written [the mechanism](../s3-calls.md) tested it for about 20 minutes, beside [the working copies](working-copies.md).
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
