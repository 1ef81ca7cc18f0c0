package sim

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/overload"
)

// limitedCPU makes a process serve its requests one at a time, in order of arrival, and report its load as an rpc.Server does.
type limitedCPU struct {
	requestCost, busyUntil time.Duration
	requestCount           int
	meter                  overload.Meter
	clients                map[*process]*overload.ClientState
}

func (p *process) limitCPU(requestCost time.Duration) {
	p.cpu = &limitedCPU{requestCost: requestCost, clients: map[*process]*overload.ClientState{}}
}

// runRequest is runEvent for the handler of a request from sender.
func (p *process) runRequest(sender *process, handle func()) {
	cpu, arrivedAt := p.cpu, p.GetElapsed()
	if cpu == nil {
		p.runEvent(handle)
		return
	}
	if cpu.clients[sender] == nil {
		cpu.clients[sender] = new(overload.ClientState)
	}
	cpu.requestCount++
	cpu.busyUntil = max(cpu.busyUntil, arrivedAt) + cpu.requestCost
	p.AfterFunc(cpu.busyUntil-arrivedAt, func() {
		now := p.GetElapsed()
		cpu.meter.CountClient(cpu.clients[sender], sender.flow, now)
		cpu.meter.AddSample(now-arrivedAt, now)
		handle()
	})
}

// attachLoadReport makes the sender record the server's present report when the reply arrives, after delay.
func (c *call) attachLoadReport(delay time.Duration) {
	if c.server.cpu == nil {
		return
	}
	p, code := c.sender, c.server.cpu.meter.GetCode(c.server.cpu.clients[c.sender])
	p.AfterFunc(delay, func() {
		if c.target.gateway != 0 {
			p.gatewayLoad.GetPeer(c.target.gateway).RecordReport(code, p.GetElapsed())
		} else {
			p.env.Load.GetPeer(c.target.id).RecordReport(code, p.GetElapsed())
		}
	})
}
