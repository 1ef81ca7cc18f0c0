package taskqueue

import "sync"

// Pool runs tasks that may block, in order of submission, on a bounded number of goroutines. An idle pool has none.
type Pool struct {
	maxWorkerCount int

	mutex       sync.Mutex
	workerCount int
	waiting     []func()
}

// NewPool returns a pool that runs up to maxWorkerCount tasks at a time.
func NewPool(maxWorkerCount int) *Pool { return &Pool{maxWorkerCount: maxWorkerCount} }

// Submit never blocks, so the caller bounds the number of waiting tasks.
func (p *Pool) Submit(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.workerCount == p.maxWorkerCount {
		p.waiting = append(p.waiting, task)
		return
	}
	p.workerCount++
	go func() {
		for ; task != nil; task = p.takeNext() {
			task()
		}
	}()
}

// takeNext returns nil, and ends the worker, if no task waits.
func (p *Pool) takeNext() func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waiting) == 0 {
		p.workerCount--
		return nil
	}
	task := p.waiting[0]
	p.waiting[0] = nil
	p.waiting = p.waiting[1:]
	return task
}
