# Processes on two mounts append with `writev` of over 256 buffers: records are torn

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_long_writev_append_is_split.py`.

Class: wrong answer (stored records are torn). Promise: R1. Trigger: several processes on each of two mounts append with one `writev` of more than 256 buffers each, and close. The cause is also in ddfcc8e, by reading.

Got: 163 of 1,319 records torn (1 run). Control (100 buffers): none.

Cause: the kernel sends a direct write as requests of at most 256 page segments, and FUSE does not mark the last one. `locateWrite` (internal/mount/append.go) recognizes only splits by size, so another process's close publishes the first part.

Idea: a write from another thread proves the previous call complete, because the kernel holds the inode's lock. So a close could publish only the appends before the last writer's run, which needs a draft that can be divided.
