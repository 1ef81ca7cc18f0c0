package injector

import "context"

// overloadAllocation fills the queues of the busiest allocation while 0, 3 and 4 nodes are out.
func (i *injector) overloadAllocation() {
	i.waitForReconnection()
	nodes := shuffleElements(i.random, i.nodes)
	var reads []func() error
	for _, disabled := range [][]*process{nil, nodes[:toleratedCount], nodes[toleratedCount : toleratedCount+1]} {
		i.disableProcesses(disabled)
		i.runStep(func(context.Context) error {
			readFiles, err := i.script.SendBurst()
			reads = append(reads, readFiles)
			return err
		})
	}
	i.healAllFaults()
	for _, readFiles := range reads {
		i.runStep(func(context.Context) error { return readFiles() })
	}
}
