//go:build !linux

package etcdmember

import (
	"net"
	"time"
)

// setAcknowledgementTimeout leaves the kernel's default, because only Linux has TCP_USER_TIMEOUT.
func setAcknowledgementTimeout(*net.TCPConn, time.Duration) {}
