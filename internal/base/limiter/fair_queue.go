package limiter

import "slices"

// fairQueue has one queue of tickets for each flow, and serves the flows round-robin. The zero value is empty.
type fairQueue struct {
	tickets map[string][]*Ticket
	// flows has the keys of tickets, in the order of service.
	flows []string
}

func (q *fairQueue) isEmpty() bool { return len(q.flows) == 0 }

func (q *fairQueue) pushTicket(t *Ticket) {
	if q.tickets == nil {
		q.tickets = map[string][]*Ticket{}
	}
	if q.tickets[t.Flow] == nil {
		q.flows = append(q.flows, t.Flow)
	}
	q.tickets[t.Flow] = append(q.tickets[t.Flow], t)
}

// popTicket takes the next flow's oldest ticket. With prefersNewest it takes the newest, unless the oldest could then wait without a limit.
func (q *fairQueue) popTicket(prefersNewest bool) (t *Ticket) {
	flow := popFirst(&q.flows)
	tickets := q.tickets[flow]
	if last := len(tickets) - 1; prefersNewest && tickets[0].Deadline != 0 {
		t = tickets[last]
		tickets = slices.Delete(tickets, last, last+1)
	} else {
		t = popFirst(&tickets)
	}
	if q.storeTickets(flow, tickets) {
		q.flows = append(q.flows, flow)
	}
	return t
}

func (q *fairQueue) deleteTickets(shouldDelete func(*Ticket) bool) {
	q.flows = slices.DeleteFunc(q.flows, func(flow string) bool {
		return !q.storeTickets(flow, slices.DeleteFunc(q.tickets[flow], shouldDelete))
	})
}

func (q *fairQueue) storeTickets(flow string, tickets []*Ticket) (hasTickets bool) {
	if len(tickets) == 0 {
		delete(q.tickets, flow)
		return false
	}
	q.tickets[flow] = tickets
	return true
}

func popFirst[Element any](queue *[]Element) (first Element) {
	first, (*queue)[0] = (*queue)[0], first
	*queue = (*queue)[1:]
	return first
}
