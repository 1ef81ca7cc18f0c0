# `--upload-timeout` is below 30 s: saves to a spread allocation fail

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/spread_short_upload_timeout_refuses_small_saves.py`.

Class: refusal. Promises: SP3 (only a save longer than `--upload-timeout` can fail), P6. Trigger: the documented setting `--upload-timeout` below 30 s, which the node accepts; no fault.

Steps: with `--upload-timeout 5s`, store 400 kB every 0.2 s in a spread allocation.

Got: 76 of 116 saves fail at once with 503 "staged data expired before the commit". The recorded check saw the same with 20 s. Control (a single allocation): none fails.

Cause: a process uses a range of blob IDs for `rangeLifetime`, 30 s (internal/engine/spreading/placer.go), whereas members seal it after the timeout (`findIdleRange`). `StatusBlobAborted` does not retire the range, so each further save in it fails too.

Fix: retire a range when a store or commit finds it sealed, and let members seal none before `rangeLifetime` plus the timeout.
