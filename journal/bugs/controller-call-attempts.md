# A call to the controllers misjudged its attempts

Found by a model's reading of the code.

**Cause.** A write whose reply was lost was repeated, and a refusal of the repetition was returned as definite. A key that revokes itself gets one.
And the timeout of 2 s covered the whole reply, so a large one never crossed a slow link.

**Fix.** A permission error after a possibly applied attempt is an unknown outcome. The controller gives other refusals only after it has looked for the earlier attempt.
The timeout restarts with each read of the reply.

**Tests.** `TestRefusedRepetitionOfAWriteHasAnUnknownOutcome`, `TestReplyThatProgressesOutlastsTheAttemptTimeout`.

**Cost.** A permission error after a lost reply is an unknown outcome even if nothing was applied. A reply that keeps arriving slowly is bounded only by the caller's context. No format or protocol changes.
