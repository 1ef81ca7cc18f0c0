# A long pause truncates ffmpeg's input

Status: a documented limit. `TestKnownBugPausedDownloadEndsEarly` shows the gateway's part, without ffmpeg. Found by an independent test, by a model: `reports_paused_download_truncates_transcode`.

**How it showed.** After a pause of 130 s, ffmpeg wrote 16 and 19 of 240 frames in two runs, and exited with 0. A pause of 45 s, or `-reconnect 1`, gave all 240.

**Cause.** The gateway closes [a stalled transfer](../../docs/limits.md#s3), and ffmpeg takes that for the end of its file.

**Outcome.** The timeout stays, because [stalled downloads](stalled-downloads.md) hold memory. [The manual](../../docs/s3.md#clients) names `-reconnect 1`.
