package server

import "github.com/picoleta/ostraka/internal/controlplane/api"

// startProbes runs the probes of a request beside the rest of the report. The channel delivers one value.
func (s *server) startProbes(request *api.ReportRequest) <-chan []api.Probe {
	result := make(chan []api.Probe, 1)
	if request.ProbeTimeout == 0 {
		close(result)
	} else {
		go func() { result <- s.control.ProbeNodes(s.peers, request.ProbeTargets, request.ProbeTimeout) }()
	}
	return result
}
