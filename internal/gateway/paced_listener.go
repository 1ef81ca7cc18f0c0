package gateway

import (
	"math"
	"net"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

const (
	// overloadConnectionsPerCoreSecond take about a tenth of that core.
	overloadConnectionsPerCoreSecond = 1000
	// overloadBacklogPerCore keeps an accepted connection young enough that its client still waits.
	overloadBacklogPerCore = 32
	// Below minBusyRequests in progress, the gateway has time for any number of connections.
	minBusyRequests = 32
)

// pacedListener lets the kernel shed the connections that an overloaded gateway cannot afford.
// A client that times out reconnects, which costs about as much as a request: journal/admission.md. One goroutine calls Accept.
type pacedListener struct {
	net.Listener
	getLoad     func() limiter.AdmissionLoad
	setBacklog  func(length int)
	connections *rate.Limiter
	// isShedding means that the backlog is short.
	isShedding bool
}

func newPacedListener(listener net.Listener, getLoad func() limiter.AdmissionLoad) *pacedListener {
	coreCount := runtime.GOMAXPROCS(0)
	return &pacedListener{
		Listener: listener, getLoad: getLoad, setBacklog: func(length int) { netio.SetBacklog(listener, length) },
		connections: rate.NewLimiter(rate.Limit(coreCount*overloadConnectionsPerCoreSecond), coreCount*overloadBacklogPerCore),
	}
}

func (l *pacedListener) Accept() (net.Conn, error) {
	startTime := time.Now()
	connection, err := l.Listener.Accept()
	load := l.getLoad()
	switch {
	case l.isShedding && (!load.IsOverloaded || time.Since(startTime) > admissionLease):
		l.isShedding = false
		l.setBacklog(math.MaxInt32)
	case l.isShedding && load.UsedCost >= minBusyRequests:
		time.Sleep(l.connections.Reserve().Delay())
	case !l.isShedding && load.IsOverloaded && !l.connections.Allow():
		l.isShedding = true
		l.setBacklog(l.connections.Burst())
	}
	return connection, err
}
