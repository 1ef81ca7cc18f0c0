//go:build !race

package storage

// operationStride is the distance between the operations at which a test injects a fault.
const operationStride = 1
