package rpc

const (
	minCallSlots = 4
	maxCallSlots = 1024
)

// callTable maps call IDs, which are consecutive and never 0, to pending calls. Recent ones are in a ring, because
// several cores use the table in turn, and a map touches more cache lines. The zero value is empty.
type callTable struct {
	count int
	slots []callSlot
	// overflow has the calls that were still pending when a later one needed their slot.
	overflow map[uint64]pendingCall
}

type callSlot struct {
	callID uint64
	call   pendingCall
}

func (t *callTable) getSlot(callID uint64) *callSlot {
	if t.slots == nil {
		t.slots = make([]callSlot, minCallSlots)
	}
	return &t.slots[callID&uint64(len(t.slots)-1)]
}

func (t *callTable) addCall(callID uint64, call pendingCall) {
	if previous := t.slots; 2*t.count > len(previous) && len(previous) < maxCallSlots {
		t.slots = make([]callSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.callID != 0 {
				*t.getSlot(slot.callID) = slot
			}
		}
	}
	slot := t.getSlot(callID)
	if slot.callID != 0 {
		if t.overflow == nil {
			t.overflow = map[uint64]pendingCall{}
		}
		t.overflow[slot.callID] = slot.call
	}
	*slot = callSlot{callID, call}
	t.count++
}

func (t *callTable) findCall(callID uint64) (call pendingCall, isFound bool) {
	if slot := t.getSlot(callID); slot.callID == callID {
		return slot.call, callID != 0
	}
	call, isFound = t.overflow[callID]
	return call, isFound
}

func (t *callTable) removeCall(callID uint64) (call pendingCall, isFound bool) {
	if call, isFound = t.findCall(callID); !isFound {
		return call, false
	}
	if slot := t.getSlot(callID); slot.callID == callID {
		*slot = callSlot{}
	} else {
		delete(t.overflow, callID)
	}
	t.count--
	return call, true
}

func (t *callTable) listCalls(yield func(uint64, pendingCall) bool) {
	for callID, call := range t.overflow {
		if !yield(callID, call) {
			return
		}
	}
	for _, slot := range t.slots {
		if slot.callID != 0 && !yield(slot.callID, slot.call) {
			return
		}
	}
}
