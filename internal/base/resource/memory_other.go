//go:build !linux

package resource

// GetMemorySize returns 0, which means that the size is unknown.
func GetMemorySize() int64 { return 0 }
