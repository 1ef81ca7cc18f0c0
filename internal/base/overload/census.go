package overload

import "math"

// Flow names the clients that share one part of a server: those of one allocation with one access key.
type Flow struct {
	Allocation uint64
	Key        string
}

// census counts the clients of one period.
//
// A client's interval is proportional to its weight: the square root of the clients of its allocation times those of its flow.
// So a render farm is paced far more than an editor beside it. Equal shares for all allocations would starve the large ones.
type census struct {
	clientCount int
	flowCounts  map[Flow]float64
	allocations map[uint64]allocationCensus
	// shareSum is the sum of the inverse weights of all clients.
	shareSum float64
}

type allocationCensus struct {
	clientCount float64
	// rootSum is the sum of the square roots of its flows' counts.
	rootSum float64
}

func (a allocationCensus) getShareSum() float64 { return a.rootSum / math.Sqrt(max(a.clientCount, 1)) }

func (c *census) addClient(flow Flow) {
	if c.clientCount++; c.flowCounts == nil {
		c.flowCounts, c.allocations = map[Flow]float64{}, map[uint64]allocationCensus{}
	}
	flowCount, before := c.flowCounts[flow], c.allocations[flow.Allocation]
	after := allocationCensus{before.clientCount + 1, before.rootSum + math.Sqrt(flowCount+1) - math.Sqrt(flowCount)}
	c.flowCounts[flow], c.allocations[flow.Allocation] = flowCount+1, after
	c.shareSum += after.getShareSum() - before.getShareSum()
}

// getInverseShare returns the number of clients with the weight of flow that would make up the whole load.
func (c *census) getInverseShare(flow Flow) float64 {
	return c.shareSum * math.Sqrt(max(c.flowCounts[flow], 1)*max(c.allocations[flow.Allocation].clientCount, 1))
}
