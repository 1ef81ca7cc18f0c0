package etcdmember

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	clientsPath = "/ostraka/v1/clients"
	// maxReportedClients bounds a ControllerReport.
	maxReportedClients = 20
)

// clientLog has each open connection of an access key to this controller. It is safe for concurrent use.
type clientLog struct {
	mutex     sync.Mutex
	byAddress map[string]loggedClient
}

type loggedClient struct {
	api.ClientInfo
	// isOld means that the highest cluster version of this release refuses the client.
	isOld bool
}

// RecordClient takes the context of a request. That ends before ForgetConnection is called, so no entry outlasts its connection.
func (l *clientLog) RecordClient(ctx context.Context, client api.ClientInfo, isOld bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byAddress == nil {
		l.byAddress = map[string]loggedClient{}
	}
	if _, isKnown := l.byAddress[client.Address]; !isKnown && ctx.Err() == nil {
		l.byAddress[client.Address] = loggedClient{client, isOld}
	}
}

// RecordReport follows RecordClient. It ignores a nil report.
func (l *clientLog) RecordReport(remoteAddress string, report *api.ClientReport) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if client, isKnown := l.byAddress[remoteAddress]; isKnown && report != nil && len(report.HostName) <= api.MaxHostNameLength {
		client.ClientReport = *report
		l.byAddress[remoteAddress] = client
	}
}

func (l *clientLog) ForgetConnection(remoteAddress string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.byAddress, remoteAddress)
}

func (l *clientLog) listClients(isSelected func(loggedClient) bool) (listed []api.ClientInfo) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, client := range l.byAddress {
		if isSelected(client) {
			listed = append(listed, client.ClientInfo)
		}
	}
	return listed
}

// listOldClients returns up to maxReportedClients, and the number of all.
func (l *clientLog) listOldClients() (listed []api.ClientInfo, totalCount int) {
	listed = l.listClients(func(client loggedClient) bool { return client.isOld })
	return listed[:min(len(listed), maxReportedClients)], len(listed)
}

// listPollingClients omits the further connections of a client, on which it has sent no report.
func (l *clientLog) listPollingClients() []api.ClientInfo {
	return l.listClients(func(client loggedClient) bool { return client.isOld || client.Instance != 0 })
}

func (p *PeerPort) serveClients(w http.ResponseWriter, _ *http.Request) {
	api.WriteJSON(w, http.StatusOK, p.Clients.listPollingClients())
}

// FetchClients returns the clients of all controllers, each once.
func (p *PeerPort) FetchClients(ctx context.Context) *api.ClientList {
	list := &api.ClientList{Clients: p.Clients.listPollingClients()}
	for name, clients := range fetchFromPeers[[]api.ClientInfo](ctx, p, clientsPath) {
		if clients == nil {
			list.Unreported = append(list.Unreported, name)
		} else {
			list.Clients = append(list.Clients, *clients...)
		}
	}
	// The connection with the latest report is not known, so one with latencies prevails.
	slices.SortFunc(list.Clients, func(a, b api.ClientInfo) int {
		return cmp.Or(cmp.Compare(a.Instance, b.Instance), cmp.Compare(a.KeyID, b.KeyID), cmp.Compare(b.OpenP99+b.SaveP99, a.OpenP99+a.SaveP99))
	})
	list.Clients = slices.CompactFunc(list.Clients, func(a, b api.ClientInfo) bool {
		return a.Instance != 0 && a.Instance == b.Instance && a.KeyID == b.KeyID
	})
	slices.SortFunc(list.Clients, func(a, b api.ClientInfo) int {
		return cmp.Or(cmp.Compare(a.HostName, b.HostName), cmp.Compare(a.Address, b.Address), cmp.Compare(a.KeyID, b.KeyID))
	})
	slices.Sort(list.Unreported)
	return list
}
