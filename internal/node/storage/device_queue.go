package storage

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// journal/device-queue.md has the measurements behind these values.
const (
	// maxRunSize bounds one operation, and with it the wait of a client's read behind background work: 29 ms on a hard disk.
	maxRunSize = 4 << 20
	// A priority can save or owe this much disk time.
	maxCredit = 30 * time.Millisecond
	maxDebt   = 100 * time.Millisecond
	// A waiting operation repeats its checks in each recheckInterval, because a device that hangs completes nothing.
	recheckInterval = 250 * time.Millisecond
)

// The shares of a device's time that background work gets beside any foreground load.
const (
	minRepairShare        = 0.1
	maxRepairShare        = 0.5
	minCompactionShare    = 0.1
	urgentCompactionShare = 0.5
	minScrubShare         = 0.02
)

// queueLimits describes a kind of device.
type queueLimits struct {
	// foregroundDepth bounds the foreground operations in flight, and sharedDepth does while a background one is.
	foregroundDepth, sharedDepth int
	// backgroundDepth bounds the background operations. One without credit starts only while fewer of any priority are in flight.
	backgroundDepth int
	// A request is refused if maxWaiterCount of its priority wait, or those before it have completed nothing for stallTimeout.
	// Both are 0 for the main device, without which the node can serve nothing.
	maxWaiterCount int
	stallTimeout   time.Duration
}

var (
	mainQueueLimits = queueLimits{foregroundDepth: 128, sharedDepth: 128, backgroundDepth: 16}
	bulkQueueLimits = queueLimits{foregroundDepth: 8, sharedDepth: 1, backgroundDepth: 1, maxWaiterCount: 256, stallTimeout: 2 * time.Second}
)

// deviceQueue orders the reads of one device's segments and the writes of its packs, and charges their time.
//
// Background work runs when no higher priority wants the device. Each background priority also earns credit at the rate of its
// share, and precedes the foreground while it has some. So no load starves it, and a share is one of disk time, not of operations.
type deviceQueue struct {
	limits queueLimits

	mutex   sync.Mutex
	classes [kv.PriorityCount]queueClass
	// foreground and background count the operations in flight.
	foreground, background operationCount
	usedTimes              kv.DiskTimes
	// unchargedTime is the busy time between the last completion and accountedAt.
	unchargedTime time.Duration
	accountedAt   time.Time
	readTimes     readTimes
}

type queueClass struct {
	// waiters is in order of arrival. An admitted one is removed and closed.
	waiters      []chan struct{}
	runningCount int
	share        float64
	credit       time.Duration
}

type operationCount struct {
	count int
	// progressTime is when an operation last ended, or began while none was in flight.
	progressTime time.Time
}

func newDeviceQueue(limits queueLimits) *deviceQueue {
	q := &deviceQueue{limits: limits, accountedAt: time.Now()}
	q.classes[kv.PriorityRepair].share = minRepairShare
	q.classes[kv.PriorityCompaction].share = minCompactionShare
	q.classes[kv.PriorityScrub].share = minScrubShare
	return q
}

// runOperation calls operation in its turn. It may instead refuse the priorities of requests, with kv.ErrDeviceBusy,
// because their workers also serve the other device. operation must not wait for a queue.
func (q *deviceQueue) runOperation(priority kv.Priority, operation func() error) error {
	if err := q.waitForTurn(priority); err != nil {
		return err
	}
	defer q.finishOperation(priority)
	return operation()
}

func (q *deviceQueue) waitForTurn(priority kv.Priority) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.earnCredit()
	class := &q.classes[priority]
	if priority == kv.PriorityForeground && len(class.waiters) == 0 && q.canStart(priority) {
		q.addOperations(priority, 1)
		return nil
	}
	admitted := make(chan struct{})
	class.waiters = append(class.waiters, admitted)
	for {
		q.admitWaiters()
		index := slices.Index(class.waiters, admitted)
		if index < 0 {
			return nil
		}
		if err := q.checkRefusal(priority, index); err != nil {
			class.waiters = slices.Delete(class.waiters, index, index+1)
			return err
		}
		q.mutex.Unlock()
		select {
		case <-admitted:
		case <-time.After(recheckInterval):
		}
		q.mutex.Lock()
		q.earnCredit()
	}
}

func (q *deviceQueue) finishOperation(priority kv.Priority) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.earnCredit()
	q.chargeOperation(priority)
	q.addOperations(priority, -1)
	q.admitWaiters()
}

func (q *deviceQueue) setShare(priority kv.Priority, share float64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.classes[priority].share = share
}

func (q *deviceQueue) getUsedTimes() kv.DiskTimes {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.usedTimes
}

// isBackgroundStalled reports whether background work is in flight, and has completed nothing for stallTimeout.
func (q *deviceQueue) isBackgroundStalled() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.background.count > 0 && time.Since(q.background.progressTime) >= q.limits.stallTimeout
}

// The following methods require the mutex.

func (q *deviceQueue) earnCredit() {
	now := time.Now()
	elapsed := now.Sub(q.accountedAt)
	q.accountedAt = now
	if q.foreground.count+q.background.count > 0 {
		q.unchargedTime += elapsed
	}
	for priority := range q.classes {
		// The limit follows the charge, so that an operation in flight loses none of what its priority earns meanwhile.
		class := &q.classes[priority]
		if class.credit += time.Duration(class.share * float64(elapsed)); class.runningCount == 0 {
			class.credit = min(class.credit, maxCredit)
		}
	}
}

// chargeOperation charges the busy time since the last completion. That is exact for a disk with one head, in whatever
// order it serves the operations, and needs no model of it.
func (q *deviceQueue) chargeOperation(priority kv.Priority) {
	class := &q.classes[priority]
	class.credit = min(max(class.credit-q.unchargedTime, -maxDebt), maxCredit)
	q.usedTimes[priority] += q.unchargedTime
	if priority == kv.PriorityForeground {
		q.readTimes.addSample(q.unchargedTime, q.accountedAt)
	}
	q.unchargedTime = 0
}

func (q *deviceQueue) getOperationCount(priority kv.Priority) *operationCount {
	if priority == kv.PriorityForeground {
		return &q.foreground
	}
	return &q.background
}

func (q *deviceQueue) addOperations(priority kv.Priority, count int) {
	running := q.getOperationCount(priority)
	if count < 0 || running.count == 0 {
		running.progressTime = q.accountedAt
	}
	running.count += count
	q.classes[priority].runningCount += count
}

// canStart ignores credit.
func (q *deviceQueue) canStart(priority kv.Priority) bool {
	switch {
	case priority != kv.PriorityForeground:
		return q.foreground.count+q.background.count < q.limits.backgroundDepth
	case q.background.count > 0:
		return q.foreground.count < q.limits.sharedDepth
	}
	return q.foreground.count < q.limits.foregroundDepth
}

func (q *deviceQueue) admitWaiters() {
	// The most credit goes first, so that shares beyond the device's time starve none of the priorities.
	creditor := kv.PriorityForeground
	for priority := kv.PriorityRepair; priority < kv.PriorityCount; priority++ {
		if class := &q.classes[priority]; len(class.waiters) > 0 && class.credit > max(q.classes[creditor].credit, 0) {
			creditor = priority
		}
	}
	if creditor != kv.PriorityForeground && q.background.count < q.limits.backgroundDepth {
		q.admitFirstWaiter(creditor)
	}
	for priority := range kv.PriorityCount {
		for len(q.classes[priority].waiters) > 0 && q.canStart(priority) {
			q.admitFirstWaiter(priority)
		}
	}
}

func (q *deviceQueue) admitFirstWaiter(priority kv.Priority) {
	class := &q.classes[priority]
	close(class.waiters[0])
	class.waiters = slices.Delete(class.waiters, 0, 1)
	q.addOperations(priority, 1)
}

// checkRefusal lets foreground reads continue beside a write that hangs, as on a frozen filesystem.
func (q *deviceQueue) checkRefusal(priority kv.Priority, waiterIndex int) error {
	running := q.getOperationCount(priority)
	switch {
	case priority > kv.PriorityRepair || q.limits.stallTimeout == 0:
		return nil
	case waiterIndex >= q.limits.maxWaiterCount:
		return fmt.Errorf("%w: %d %v reads wait for the disk of --bulk-dir", kv.ErrDeviceBusy, waiterIndex, priority)
	case running.count > 0 && q.accountedAt.Sub(running.progressTime) >= q.limits.stallTimeout:
		return fmt.Errorf("%w: the disk of --bulk-dir has completed no operation for %v", kv.ErrDeviceBusy, q.limits.stallTimeout)
	}
	return nil
}

// HasBulkDevice implements kv.BulkStore.
func (s *Store) HasBulkDevice() bool { return s.bulk != nil }

// SetRepairShare implements kv.BulkStore.
func (s *Store) SetRepairShare(share float64) {
	s.getLastDevice().queue.setShare(kv.PriorityRepair, min(max(share, minRepairShare), maxRepairShare))
}

// GetDiskTimes implements kv.BulkStore.
func (s *Store) GetDiskTimes() (times []kv.DiskTimes) {
	for _, d := range s.devices {
		times = append(times, d.queue.getUsedTimes())
	}
	return times
}
