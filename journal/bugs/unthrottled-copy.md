# A drain's copy escaped the throttle

Found by an independent test of membership, by a model (`membership_drain_copy_escapes_throttle`).

**Symptom.** After a short outage of five members, a slot was copied at full speed.

**Cause.** A rebuild pass that ended for lack of sources counted as one that had met lost files. So the unthrottled handover passes began.

**Fix.** Only a complete pass that has asked its sources counts.

**Test.** `TestCopyWithoutSourcesIsNotFinished`.

**Cost.** The copy waits for the rebuild's backoff, up to 8 s.
