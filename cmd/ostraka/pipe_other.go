//go:build !linux

package main

// enlargePipe does nothing, because only Linux can resize a pipe.
func enlargePipe(any) {}
