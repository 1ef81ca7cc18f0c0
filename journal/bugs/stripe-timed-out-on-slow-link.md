# A download failed on a slow link

Found by the recorded check, by a model.

**How it showed.** `record_get_fails_on_slow_link`: `get` of 600 KiB at 400 kbit/s exited with 4, although the link was busy with its replies.

**Cause.** A stripe needed progress on six connections within 4 s. TCP shares a saturated link unevenly, and TLS shows only whole records.

**Fix.** A stripe waits while any of its outstanding replies advances. That ends, because only the calls up to its own count.

**Test.** `TestStripeWaitsWhileAnyOfItsRepliesUsesTheLink`. It replaces the case `stripe` of `TestTimeoutCountsFromProgressOfQuorum`, which required the old rule.
A second model found it looser only by that rule: it still requires the failure within 5 s of the last progress, and now also its class.

**Cost.** With five members silent, a download on a slow link fails only after the other replies have arrived.
