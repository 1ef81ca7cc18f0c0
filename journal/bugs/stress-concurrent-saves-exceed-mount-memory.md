# A mount's memory grew with its concurrent saves

Found by an independent test of the limits, by a model.

**How it showed.** `stress_concurrent_saves_exceed_mount_memory`: 500 concurrent closes of 2 MiB took 1.2 to 2.0 GiB.

**Cause.** Each upload started at once, with 4 MiB of buffers for each stripe in transit.

**Fix.** The uploads to one allocation share 48 stripes, of which one file uses at most 24. The script now takes 585 MiB.
The wait counts towards `--timeout` only while the earlier uploads find no quorum. So overload fails no save, and the timeouts of an outage do not add up.

**Rejected.** With one limit for the whole mount, an unavailable allocation would block the saves in the others.

**Test.** `TestUploadsWaitBeyondTheirTimeoutWhileOthersSucceed` and `TestTimeoutsOfWaitingUploadsDoNotAddUp` cover the limit. `TestConcurrentSavesNeedBoundedMemory` has the script's 500 files of 2 MiB and its limit of 768 MiB, but truncates them to 512 KiB before their closes, which spares the nodes three quarters of the data.
It measured 501 to 612 MiB in 23 runs, and 1,397 and 1,936 MiB without the limit on stripes. Files of only 512 KiB took as little as 814 MiB without it, and would not test the limit on unsaved content.

**Cost.** At most 48 files above 256 KiB are uploaded at once, which can lower the throughput of more writers on a distant link.

The same test saw 1.8 GiB with [500 concurrent readers](mount-readers-exceed-memory.md).
