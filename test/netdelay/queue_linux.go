package main

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pollInterval is the precision of the delay. A queue that holds packets polls, so that no sender pays for waking it.
	pollInterval = 100 * time.Microsecond
	// maxPacketSize includes the virtio header, which lets a packet pass without segmentation or a checksum.
	maxPacketSize = 128 << 10
	maxReadCount  = 64
)

type delayedPacket struct {
	data    []byte
	dueTime time.Time
}

// delayQueue returns each packet of one queue of the TUN device to the kernel after delay.
type delayQueue struct {
	descriptor int
	delay      time.Duration
	packets    []delayedPacket
	buffer     [maxPacketSize]byte
}

func openQueue(delay time.Duration) (*delayQueue, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, err
	}
	err = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	return &delayQueue{descriptor: descriptor, delay: delay}, err
}

// returnPackets runs until an error occurs.
func (q *delayQueue) returnPackets() error {
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set the timer slack: %w", err)
	}
	// A real network does not slow down when the servers use all cores.
	if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -10); err != nil {
		return fmt.Errorf("raise the thread's priority: %w", err)
	}
	for {
		q.waitForWork()
		if err := errors.Join(q.readPackets(), q.writeDuePackets()); err != nil {
			return fmt.Errorf("delay a packet: %w", err)
		}
	}
}

// waitForWork may return early, after a signal.
func (q *delayQueue) waitForWork() {
	timeout := -1
	if len(q.packets) > 0 {
		timeout = 0
	}
	if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(q.descriptor), Events: unix.POLLIN}}, timeout); readyCount == 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pollInterval))), nil)
	}
}

func (q *delayQueue) readPackets() error {
	// On average, a packet waits for half of pollInterval before it is read, and again after it is due.
	dueTime := time.Now().Add(q.delay - pollInterval)
	for range maxReadCount {
		size, err := unix.Read(q.descriptor, q.buffer[:])
		if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			return err
		}
		q.packets = append(q.packets, delayedPacket{bytes.Clone(q.buffer[:size]), dueTime})
	}
	return nil
}

func (q *delayQueue) writeDuePackets() error {
	for now := time.Now(); len(q.packets) > 0 && !now.Before(q.packets[0].dueTime); q.packets = q.packets[1:] {
		if _, err := unix.Write(q.descriptor, q.packets[0].data); err != nil {
			return err
		}
	}
	return nil
}
