//go:build linux && !amd64 && !arm64

package procfs

var architectureLayouts map[uint64]callLayout
