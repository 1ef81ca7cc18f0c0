package etcdmember

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

func TestRefusedSnapshotIsReadToItsEnd(t *testing.T) {
	port, snapshot, response := new(PeerPort), strings.NewReader("database"), httptest.NewRecorder()
	port.requireMember(port.serveEtcd).ServeHTTP(response, httptest.NewRequest(http.MethodPost, rafthttp.RaftSnapshotPrefix, snapshot))
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Zero(t, snapshot.Len())
}
