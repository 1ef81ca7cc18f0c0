// Package knownbugs has the expected-failure tests of the known issues that need a cluster.
// The others are named TestKnownBug, in their packages. Those skip while their bug shows, and fail once it does not.
//
// Each test here is a script in testdata that drives real processes. It exits with 1 after a line "BUG: ..."
// if its bug shows, with 0 if the promise holds, and with 2 if its setup fails. CONTROL=1 omits the trigger.
package knownbugs
