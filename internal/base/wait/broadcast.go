package wait

import (
	"sync"
)

// Broadcast wakes any number of waiters. Take the channel before checking the condition.
type Broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next Notify closes.
func (b *Broadcast) GetChannel() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// Notify wakes all waiters.
func (b *Broadcast) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}
