// Package saturation has the tests and benchmarks that saturate the machine, and would make the writes of other tests time out.
//
// OSTRAKA_LONG_TESTS=1 runs the benchmark and the stream test at full size.
package saturation
