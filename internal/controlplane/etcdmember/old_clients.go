package etcdmember

import (
	"context"
	"sync"
)

// maxReportedClients bounds a ControllerReport.
const maxReportedClients = 20

// OldClient is a connection of a client that the highest cluster version of this release refuses.
type OldClient struct {
	KeyID   string `json:"access_key"`
	KeyName string `json:"key_name"`
	Address string `json:"address"`
	Release string `json:"release"`
}

// oldClientLog has the OldClient of each open connection of this controller. It is safe for concurrent use.
type oldClientLog struct {
	mutex     sync.Mutex
	byAddress map[string]OldClient
}

// RecordClient takes the context of a request. That ends before ForgetConnection is called, so no entry outlasts its connection.
func (l *oldClientLog) RecordClient(ctx context.Context, client OldClient) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byAddress == nil {
		l.byAddress = map[string]OldClient{}
	}
	if ctx.Err() == nil {
		l.byAddress[client.Address] = client
	}
}

func (l *oldClientLog) ForgetConnection(remoteAddress string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.byAddress, remoteAddress)
}

// listClients returns up to maxReportedClients, and the number of all.
func (l *oldClientLog) listClients() (listed []OldClient, totalCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, client := range l.byAddress {
		if listed = append(listed, client); len(listed) == maxReportedClients {
			break
		}
	}
	return listed, len(l.byAddress)
}
