package limiter

import (
	"container/list"
	"sync"
	"time"
)

const (
	// expiryInterval is the precision of deadlines and leases.
	expiryInterval = 25 * time.Millisecond
	// overloadPeriod follows each expiry. It exceeds the longest wait, so a lasting overload renews it.
	overloadPeriod = 5 * time.Second
)

// AdmissionConfig configures an Admission. Capacities are sums of Ticket.Cost, and are exceeded by less than one cost.
type AdmissionConfig struct {
	Capacity, GroupCapacity int
	// Lease, unless 0, is the time after which running work no longer counts, so that work which waits for a slow peer blocks no other.
	Lease time.Duration
	// GetElapsed is a monotonic clock, and Schedule calls task once after delay.
	GetElapsed func() time.Duration
	Schedule   func(delay time.Duration, task func())
}

// Ticket is one request for admission.
type Ticket struct {
	// Flow divides the share of a group, such as by access key.
	Flow string
	Cost int
	// Deadline, unless 0, is the elapsed time at which the ticket is refused if it still waits.
	Deadline time.Duration
	// Resume ends a wait, without the lock. It must not block.
	Resume func(isAdmitted bool)

	group      *admissionGroup
	admittedAt time.Duration
	// running is the ticket's element of Admission.running, while its cost counts.
	running *list.Element
}

type admissionGroup struct {
	usedCost int
	waiting  fairQueue
	// isListed means that Admission.ready has the group.
	isListed        bool
	overloadedUntil time.Duration
	// deleteGroup removes it from Admission.groups.
	deleteGroup func()
}

// Admission keeps the work in progress small enough to be quick, and queues the rest: round-robin by group, and within a group by flow.
// Only the delay in that queue refuses work, so a burst is absorbed. A flow is served in order of arrival until work expires.
// Then the newest goes first, because all would otherwise wait until their callers have left: journal/admission.md.
//
// It is safe for concurrent use, and has a timer only while tickets wait.
type Admission[Group comparable] struct {
	config AdmissionConfig

	mutex  sync.Mutex
	groups map[Group]*admissionGroup
	// ready includes each group that has both waiting tickets and free capacity, in the order of service.
	ready []*admissionGroup
	// running has the tickets whose costs count, oldest first.
	running                list.List
	usedCost, waitingCount int
	overloadedUntil        time.Duration
	hasTimer               bool
}

// NewAdmission returns an Admission, which needs no cleanup.
func NewAdmission[Group comparable](config AdmissionConfig) *Admission[Group] {
	return &Admission[Group]{config: config, groups: map[Group]*admissionGroup{}, overloadedUntil: config.GetElapsed()}
}

// Admit either returns true, or queues t and calls t.Resume once. Release must follow each admission.
func (a *Admission[Group]) Admit(key Group, t *Ticket) (isAdmitted bool) {
	now := a.config.GetElapsed()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if t.group = a.groups[key]; t.group == nil {
		t.group = &admissionGroup{overloadedUntil: now, deleteGroup: func() { delete(a.groups, key) }}
		a.groups[key] = t.group
	}
	// Each release dispatches, so no ticket waits for capacity that is free.
	if a.usedCost < a.config.Capacity && t.group.usedCost < a.config.GroupCapacity {
		a.startTicket(t, now)
		return true
	}
	t.group.waiting.pushTicket(t)
	a.waitingCount++
	a.updateGroup(t.group)
	a.startTimer()
	return false
}

// Release ends admitted work.
func (a *Admission[Group]) Release(t *Ticket) {
	a.mutex.Lock()
	a.stopTicket(t)
	admitted := a.dispatchTickets()
	a.mutex.Unlock()
	resumeTickets(admitted, true)
}

// RecordAbandonment reports that a caller left before its work began. That shows overload, as an expiry does.
func (a *Admission[Group]) RecordAbandonment(t *Ticket) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.recordOverload(t.group, a.config.GetElapsed())
}

// AdmissionLoad describes an Admission at one moment.
type AdmissionLoad struct {
	UsedCost, WaitingCount int
	// IsOverloaded means that work has recently expired for another cause than its own group's capacity.
	IsOverloaded bool
}

// GetLoad returns the present load.
func (a *Admission[Group]) GetLoad() AdmissionLoad {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return AdmissionLoad{UsedCost: a.usedCost, WaitingCount: a.waitingCount, IsOverloaded: a.config.GetElapsed() < a.overloadedUntil}
}

func (a *Admission[Group]) expireTickets() {
	a.mutex.Lock()
	now := a.config.GetElapsed()
	for a.config.Lease != 0 && a.running.Len() > 0 {
		oldest := a.running.Front().Value.(*Ticket)
		if now-oldest.admittedAt < a.config.Lease {
			break
		}
		a.stopTicket(oldest)
	}
	var expired []*Ticket
	for _, group := range a.listBusyGroups() {
		group.waiting.deleteTickets(func(t *Ticket) bool {
			isExpired := t.Deadline != 0 && now >= t.Deadline
			if isExpired {
				expired = append(expired, t)
				a.recordOverload(group, now)
			}
			return isExpired
		})
	}
	a.waitingCount -= len(expired)
	admitted := a.dispatchTickets()
	a.hasTimer = false
	a.startTimer()
	a.mutex.Unlock()
	resumeTickets(admitted, true)
	resumeTickets(expired, false)
}

func resumeTickets(tickets []*Ticket, isAdmitted bool) {
	for _, t := range tickets {
		t.Resume(isAdmitted)
	}
}

// listBusyGroups returns those with waiting tickets, in a deterministic order. It and the following methods require the mutex.
func (a *Admission[Group]) listBusyGroups() []*admissionGroup {
	groups, isAdded := append([]*admissionGroup(nil), a.ready...), map[*admissionGroup]bool{}
	for element := a.running.Front(); element != nil; element = element.Next() {
		if group := element.Value.(*Ticket).group; !group.isListed && !group.waiting.isEmpty() && !isAdded[group] {
			groups, isAdded[group] = append(groups, group), true
		}
	}
	return groups
}

func (a *Admission[Group]) recordOverload(group *admissionGroup, now time.Duration) {
	if group.usedCost >= a.config.GroupCapacity {
		group.overloadedUntil = now + overloadPeriod
	} else {
		a.overloadedUntil = now + overloadPeriod
	}
}

func (a *Admission[Group]) startTimer() {
	if a.waitingCount > 0 && !a.hasTimer {
		a.hasTimer = true
		a.config.Schedule(expiryInterval, a.expireTickets)
	}
}

func (a *Admission[Group]) startTicket(t *Ticket, now time.Duration) {
	t.admittedAt, t.running = now, a.running.PushBack(t)
	a.usedCost += t.Cost
	t.group.usedCost += t.Cost
}

func (a *Admission[Group]) stopTicket(t *Ticket) {
	if t.running == nil {
		return
	}
	a.running.Remove(t.running)
	t.running = nil
	a.usedCost -= t.Cost
	t.group.usedCost -= t.Cost
	a.updateGroup(t.group)
}

func (a *Admission[Group]) updateGroup(group *admissionGroup) {
	switch {
	case group.isListed:
	case group.waiting.isEmpty() && group.usedCost == 0:
		group.deleteGroup()
	case !group.waiting.isEmpty() && group.usedCost < a.config.GroupCapacity:
		a.ready, group.isListed = append(a.ready, group), true
	}
}

func (a *Admission[Group]) dispatchTickets() (admitted []*Ticket) {
	for len(a.ready) > 0 && a.usedCost < a.config.Capacity {
		group, now := popFirst(&a.ready), a.config.GetElapsed()
		if !group.waiting.isEmpty() {
			t := group.waiting.popTicket(now < max(a.overloadedUntil, group.overloadedUntil))
			a.startTicket(t, now)
			admitted = append(admitted, t)
		}
		group.isListed = false
		a.updateGroup(group)
	}
	a.waitingCount -= len(admitted)
	return admitted
}
