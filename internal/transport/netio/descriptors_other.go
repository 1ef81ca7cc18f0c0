//go:build !linux

package netio

// ReserveDescriptors does nothing, because only Linux delays the growth of the descriptor table.
func ReserveDescriptors(int) {}
