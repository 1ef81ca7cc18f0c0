// Package knownbugs has an expected-failure test for each of the README's known issues.
//
// Each is a script in testdata that drives real processes. It exits with 1 after a line "BUG: ..." if its bug shows,
// with 0 if the promise holds, and with 2 if its setup fails. CONTROL=1 omits the trigger.
package knownbugs
