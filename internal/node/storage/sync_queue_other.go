//go:build !linux

package storage

import "errors"

// syncQueue is specific to Linux.
type syncQueue struct{}

func openSyncQueue(func(receiver int, err error)) (*syncQueue, error) {
	return nil, errors.ErrUnsupported
}

func (*syncQueue) submitSync(uintptr, int) bool { return false }
func (*syncQueue) close() error                 { return nil }
