//go:build race

package storage

// operationStride is larger under the race detector, which makes each recovery ten times slower.
const operationStride = 7
