# A paused gateway applied an earlier frame of ffmpeg last

Status: fixed for frames that are more than a kernel tick apart, on connections of their own

Found by an independent test with a recorded check, by a model.

**How it showed.** `record_paused_gateway_applies_earlier_frame_last`: one of two gateways was paused for a second, and replaced frame 4 by frame 3, in 10 of 10 runs.

**Cause.** The kernel keeps only the time of a request's last packet. TCP sent that of a large frame 256 ms late, into a nearly closed window, so the frame seemed to begin after the next was stored.

**Fix.** If ffmpeg's request arrives in several packets during a pause, on a connection for that request alone, it begins with the connection. `TCP_INFO` has that time until the first response.
A last packet within 50 ms of it still counts, because its time is more precise.

**Test.** `TestS3/paused-frame`, with the paused frame first and last.

**Open.** That time has the resolution of a kernel tick, here 4 ms, and the script's frames are about as far apart: it now loses the last frame in 1 of 10 runs. Such an error can also drop a last frame at the paused gateway, which formerly stayed.
A proxy's pooled connection has no such time. With `ip_hash`, one gateway orders the frames exactly. Both belong to [the known issue](open-s3-ffmpeg-last-frame-is-lost-behind-nginx.md).
