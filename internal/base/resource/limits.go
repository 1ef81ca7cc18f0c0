// Package resource divides the process's descriptor limit, and recognizes the errors of an exhausted resource.
package resource

import (
	"errors"
	"slices"
	"syscall"
)

// exhaustionErrors end without any action of the process, once another connection, program or operator frees the resource.
var exhaustionErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS}

// IsExhausted reports whether err means a lack of disk space, inodes, descriptors or kernel memory.
func IsExhausted(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && slices.Contains(exhaustionErrors, errno)
}

// DescriptorShare is the divisor of the descriptor limit that one use may hold. The shares of a process sum to less than 1,
// so no use can starve another, and the remainder is left for outgoing connections and for files that are being written.
type DescriptorShare int

// A node has a main port, a side port and two file caches. A controller has a main port, a peer port and two side ports.
const (
	ShareMainPort  DescriptorShare = 2
	ShareFileCache DescriptorShare = 8
	SharePeerPort  DescriptorShare = 8
	ShareSidePort  DescriptorShare = 16
)

// minDescriptorCount keeps each use working under a very low limit.
const minDescriptorCount = 16

// CountDescriptors returns the size of the share under the present limit, which prlimit can change at any time.
func (s DescriptorShare) CountDescriptors() int {
	return max(getDescriptorLimit()/int(s), minDescriptorCount)
}

// maxControllerReserve is ample for a controller's files and outgoing connections.
const maxControllerReserve = 1024

// CountControllerDescriptors is ShareMainPort for a controller, which holds a connection for each client.
// Under a high limit, it also gets most of the quarter that the shares of its ports leave.
func CountControllerDescriptors() int {
	return max(ShareMainPort.CountDescriptors(), getDescriptorLimit()*3/4-maxControllerReserve)
}
