# A refused write was applied later, through a proxy's copy

Found by an independent test of the clients, by a model.

**How it showed.** `s3_put_refused_behind_proxy_is_applied_later`: nginx repeated a PUT from a paused gateway at another, which refused it for the quota. Once there was space, the first gateway applied it.

**Cause.** Only a request with `attempt` above 1 canceled the other attempts before its refusal. A proxy's copy still says 1.

**Fix.** A first attempt cancels its copies too, if a change of the bucket could end its refusal: 404, 412, no space, or read-only.

**Test.** `TestS3/duplicated-refusal`.

**Cost.** One more version for each such refusal of an SDK's write. If the members cannot store the cancellation, the refusal stands without it, so that a full cluster still answers 507.
