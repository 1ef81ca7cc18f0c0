package nodeserver

import (
	"github.com/picoleta/ostraka/internal/control"
)

// startProbes runs the probes of a request beside the rest of the report. The channel delivers one value.
func (s *server) startProbes(request *control.ReportRequest) <-chan []control.Probe {
	result := make(chan []control.Probe, 1)
	if request.ProbeTimeout == 0 {
		close(result)
	} else {
		go func() { result <- s.control.ProbeNodes(s.peers, request.ProbeTargets, request.ProbeTimeout) }()
	}
	return result
}
