// Package mutants shows that the tests can fail. Each mutant breaks one rule of the
// protocol in the production code, through `go test -overlay`, and must make a test fail.
package mutants
