package workload

import "github.com/picoleta/ostraka/test/faults/record"

// burstDirectoryCount gives each of three gateways 400 writes at once, which is more than it admits for one bucket.
const burstDirectoryCount = 600

// SendBurst sends two puts of each of many paths at once, to one allocation through S3. It returns the reads of those paths.
func (s *Script) SendBurst() (readFiles func() error, err error) {
	var puts, gets []*record.Request
	for range burstDirectoryCount {
		directory := s.allocateDirectory()
		directory.Allocation = sharedAllocations[0]
		for range 2 {
			put := makePutRequest(record.KindPut, directory, inlineSize)
			put.Gateway = formatGatewayName(0)
			puts = append(puts, put)
		}
		gets = append(gets, makeGetRequest(directory, 0))
	}
	return func() error { return s.sendRequests(gets) }, s.sendRequests(puts)
}
