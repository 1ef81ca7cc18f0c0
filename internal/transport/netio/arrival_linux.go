package netio

import (
	"encoding/binary"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxTickLength = 10 * time.Millisecond
	// maxTickError bounds the error of an age from TCP_INFO, which counts timer ticks that can be late.
	maxTickError = 50 * time.Millisecond
	// maxMeasurementDuration reveals a pause of the process between the kernel's reading of its clock and ours.
	maxMeasurementDuration = time.Millisecond
)

// EnableTimestamps is the net.ListenConfig.Control that makes the arrival times of accepted connections precise.
func EnableTimestamps(_, _ string, listener syscall.RawConn) (err error) {
	if controlErr := listener.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	}); controlErr != nil {
		return controlErr
	}
	return os.NewSyscallError("setsockopt", err)
}

// measureArrival returns when the kernel received the unread data. isEmpty means that a read would wait.
func (t *transfer) measureArrival(descriptor uintptr) (arrival Arrival, isEmpty bool) {
	readCount := t.totalCount
	for {
		now := time.Now()
		var info unix.TCPInfo
		readTCPInfo(descriptor, &info)
		if info.Bytes_received <= readCount {
			t.readPacketCount = info.Data_segs_in
			// A kernel without the counters reports no segment either.
			return Arrival{}, info.Segs_in > 0 && info.Bytes_received == readCount && info.State == unix.BPF_TCP_ESTABLISHED
		}
		age := time.Duration(info.Last_data_recv) * time.Millisecond
		age = combineAges(age, peekTimestampAge(descriptor, now), info.State != unix.BPF_TCP_ESTABLISHED)
		if time.Since(now) < maxMeasurementDuration {
			arrival = Arrival{Time: now.Add(-age), HasEarlierPackets: info.Data_segs_in-t.readPacketCount > 1}
			if info.Data_segs_out == 0 {
				arrival.ConnectTime = now.Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
			}
			return arrival, false
		}
	}
}

// combineAges prefers the timestamp, which is precise. The monotonic tickAge bounds it, because it follows the steps of the wall clock.
func combineAges(tickAge, timestampAge time.Duration, hasPeerClosed bool) time.Duration {
	// The kernel merges a FIN into the unread data, which then has its timestamp. Such a peer has given up, so an early time is harmless.
	if hasPeerClosed && timestampAge < tickAge-maxTickLength {
		return tickAge + maxTickLength
	}
	return max(min(timestampAge, tickAge+maxTickError), tickAge-maxTickError, 0)
}

// readTCPInfo leaves info zero for a socket of another protocol. Unlike unix.GetsockoptTCPInfo, it does not notify the scheduler.
func readTCPInfo(descriptor uintptr, info *unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
}

// peekTimestampAge returns 0 if the first unread byte has no timestamp.
func peekTimestampAge(descriptor uintptr, now time.Time) time.Duration {
	var timestamp unix.Timespec
	control := make([]byte, unix.CmsgSpace(binary.Size(timestamp)))
	_, controlSize, _, _, err := unix.Recvmsg(int(descriptor), make([]byte, 1), control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if err != nil || controlSize != len(control) {
		return 0
	}
	_, _ = binary.Decode(control[unix.CmsgLen(0):], binary.NativeEndian, &timestamp) // the size is checked
	return now.Sub(time.Unix(timestamp.Unix()))
}

// GetInputAge returns the time since the kernel last received data, within a kernel tick, or 0 if that is unknown.
func (c *Conn) GetInputAge() time.Duration {
	var info unix.TCPInfo
	if c.raw != nil {
		_ = c.raw.Control(func(descriptor uintptr) { readTCPInfo(descriptor, &info) }) // A closed connection has no age.
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
