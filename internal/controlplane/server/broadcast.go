package server

import (
	"sync"
)

// broadcast wakes any number of waiters. Take the channel before checking the condition.
type broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

func (b *broadcast) getChannel() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

func (b *broadcast) notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}
