// Package taskqueue orders the events of a state machine.
package taskqueue

import "sync"

// Serial runs tasks one at a time, in order, on the goroutines that submit them. The zero value is ready for use.
//
// A state machine that handles each event in a task needs no lock, and may call code that calls back at once.
type Serial struct {
	mutex     sync.Mutex
	isRunning bool
	waiting   []func()
}

// Run runs task now, or leaves it to the goroutine that is running another. A task must not block.
func (s *Serial) Run(task func()) {
	if !s.acquireOrEnqueue(task) {
		return
	}
	for ; task != nil; task = s.takeNext() {
		task()
	}
}

func (s *Serial) acquireOrEnqueue(task func()) (isAcquired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning {
		s.waiting = append(s.waiting, task)
		return false
	}
	s.isRunning = true
	return true
}

// takeNext returns nil, and releases the queue, if no task waits.
func (s *Serial) takeNext() func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiting) == 0 {
		s.isRunning = false
		return nil
	}
	task := s.waiting[0]
	s.waiting[0] = nil
	s.waiting = s.waiting[1:]
	return task
}
