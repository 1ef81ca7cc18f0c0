# A download by s5cmd or rclone mixes two versions

Status: open; three attempts failed

Found by an independent test of the S3 clients, by a model (`s3_ranged_download_mixes_versions`). The format 2 release has it too.

**Symptom.** If an object is replaced during its download, the local file has ranges of both versions, and the client exits with 0. s5cmd downloads in ranges above 50 MiB, and rclone from 256 MiB.
rclone notices the mixture only if the object has an MD5, which a multipart upload by another client lacks. The AWS CLI and boto3 fail instead.

**Cause.** These clients send each range as its own GET without a condition, and accept different ETags. Each response is correct by itself.

**Failed attempts.** A proxy in front of a gateway replaced an object of 264 MiB before the third or fifth range.

| Attempt | s5cmd | rclone |
|---|---|---|
| 412 for a later range whose ETag differs from the previous one on its connection | Mixed in 3 of 4 runs, because most ranges open a new connection | Repeated the download, and got one version in 4 of 4 runs |
| The same for the ETag of the host's last HEAD or first range | Failed cleanly in 2 of 2 runs, but mixed once the proxy simulated a second download from that host | One version in 3 of 3 runs |
| Ignoring `Range`, and sending the whole object | Failed without any replacement | Failed without any replacement |

The first two were not kept. By reading, they also refuse valid requests, such as a mount's read of a file that was replaced earlier, and the second needs all ranges at one gateway.
Serving the remembered version instead would return stale data to such a reader.

**Test.** The script is an expected failure. With `s5cmd cp --part-size` above the object's size, or `rclone --multi-thread-streams 0`, 5 of 5 downloads each had one version.
