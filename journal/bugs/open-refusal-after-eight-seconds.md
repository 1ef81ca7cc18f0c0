# Uploads without a write quorum were once refused after 8 s

Status: open, without a proven cause.

**How it showed.** `TestUploadSharesItsTimeoutWithAStalledRead` failed once in CI with `-race`, at a load average of 84. It requires each refusal within 5 s.
Two copies took 5.14 s, a restore 5.87 s, and the Go client's put and batch 8.2 s. Each had the right error. The test itself has not changed.

**Repetition.** The same commit passed it in one other run of CI, and in 50 of 50 runs with `-race`, ten at a time on an idle machine. No call there took more than about 4.5 s.

**Guess.** A copy by the Go client and one through the gateway returned within 2 ms of each other, so the test's own process may have stalled.
The end of such a pause counts as progress, and restarts a timeout of 4 s, which would explain the 8.2 s. Nothing recorded a pause.
Two changes since release 0.2.0 could contribute: [a read now discounts a late timer](first-read-without-replies.md), and the test runner runs more clusters at once.

**Next.** Log each pause that the transport or a read detects, and repeat the test beside the instrumented packages that CI runs with it.
