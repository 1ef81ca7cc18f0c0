package etcdmember

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestRefreshEndsWithItsLifetimeOrItsConnection(t *testing.T) {
	var log refreshLog
	request, now := &api.MapRequest{Incarnation: 5}, time.Now()
	log.RecordRefresh(state.Process{Role: security.RoleNode, ID: 7}, "127.0.0.1:1", request)
	log.RecordRefresh(state.Process{Role: security.RoleAccessKey}, "127.0.0.1:1", request)
	var decoded []MapRefresh
	require.NoError(t, json.Unmarshal([]byte(state.EncodeRecord(log.listRefreshes(now))), &decoded))
	require.Equal(t, []MapRefresh{{Role: security.RoleNode, ID: 7, Request: request}}, decoded)
	require.Empty(t, log.listRefreshes(time.Now().Add(refreshLifetime)))
	log.ForgetConnection("127.0.0.1:1")
	require.Empty(t, log.listRefreshes(now))
}
