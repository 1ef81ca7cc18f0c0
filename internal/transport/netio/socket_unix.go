//go:build unix

package netio

const hasNonBlockingSockets = true
