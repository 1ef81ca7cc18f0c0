//go:build unix

package netio

type socketDescriptor = int

const hasNonBlockingSockets = true
