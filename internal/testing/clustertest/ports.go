package clustertest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
)

// Test clusters use ports below the ephemeral range, so that no outgoing
// connection can take the port of a killed process before it restarts.
const (
	firstPort  = 20000
	lastPort   = 32000
	blockSize  = 100
	blockCount = (lastPort - firstPort) / blockSize
)

// ReservePorts returns the first of portCount consecutive free loopback ports, reserved until the test ends.
//
// The reservation holds across test processes: the range is divided into
// blocks, and a block belongs to whoever binds its first port for UDP.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	offset := rand.IntN(blockCount)
	for attempt := range blockCount {
		portBase := firstPort + (offset+attempt)%blockCount*blockSize
		if portBase+portCount > lastPort {
			continue
		}
		locks, ok := lockPorts(portBase, portCount)
		release := func() {
			for _, lock := range locks {
				_ = lock.Close()
			}
		}
		if ok {
			t.Cleanup(release)
			return portBase
		}
		release()
	}
	t.Fatalf("no %d consecutive free ports between %d and %d", portCount, firstPort, lastPort)
	return 0
}

// lockPorts returns the locks that it took, and whether all the ports are free.
func lockPorts(portBase, portCount int) (locks []net.PacketConn, ok bool) {
	for port := portBase; port < portBase+portCount; port++ {
		address := fmt.Sprintf("127.0.0.1:%d", port)
		if (port-firstPort)%blockSize == 0 {
			lock, err := net.ListenPacket("udp", address)
			if err != nil {
				return locks, false
			}
			locks = append(locks, lock)
		}
		if !isPortFree(port) {
			return locks, false
		}
	}
	return locks, true
}

// isPortFree binds without listening. A concurrently forked child holds the socket until its exec,
// and with SO_REUSEADDR only a listening socket would block the port meanwhile.
func isPortFree(port int) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	defer func() { _ = syscall.Close(descriptor) }()
	return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil &&
		syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}) == nil
}
