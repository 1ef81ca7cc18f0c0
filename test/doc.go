// Package test holds the end-to-end tests, which run the ostraka binary as real processes.
//
// OSTRAKA_LONG_TESTS=1 runs the benchmark and the stream test at full size.
package test
