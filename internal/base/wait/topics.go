package wait

import "sync"

// Topics signals only the waiters that have subscribed to a topic. The zero value is ready, and safe for concurrent use.
type Topics[Topic comparable] struct {
	mutex       sync.Mutex
	subscribers map[Topic]map[chan struct{}]struct{}
}

// Subscribe makes each Notify of one of topics call SendSignal(signal), until unsubscribe. Subscribe before checking the condition.
func (t *Topics[Topic]) Subscribe(signal chan struct{}, topics ...Topic) (unsubscribe func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.subscribers == nil {
		t.subscribers = map[Topic]map[chan struct{}]struct{}{}
	}
	for _, topic := range topics {
		if t.subscribers[topic] == nil {
			t.subscribers[topic] = map[chan struct{}]struct{}{}
		}
		t.subscribers[topic][signal] = struct{}{}
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, topic := range topics {
			if delete(t.subscribers[topic], signal); len(t.subscribers[topic]) == 0 {
				delete(t.subscribers, topic)
			}
		}
	}
}

// Notify never blocks.
func (t *Topics[Topic]) Notify(topic Topic) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for signal := range t.subscribers[topic] {
		SendSignal(signal)
	}
}
