# A short upload timeout refused small spread saves

Found by an independent test, by a model: `spread_short_upload_timeout_refuses_small_saves`.



**Fix.** Members seal a range only after its lifetime plus the timeout, so its last save gets a whole period too.

**Test.** `TestLastSaveInARangeGetsTheWholeUploadTimeout`.

**Cost.** A crashed writer's content is freed 30 s later.
