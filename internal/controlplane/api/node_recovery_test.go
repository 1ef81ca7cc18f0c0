package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestNodeSubmitsOnlyTheCatalogsWhoseDigestsDiffer(t *testing.T) {
	known := CatalogEntry{Allocation: Allocation{Name: "known", ID: cluster.AllocationID{Group: 1}}}
	lost := CatalogEntry{Allocation: Allocation{Name: "lost", ID: cluster.AllocationID{Group: 2}}}
	submissions := make(chan []CatalogEntry, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		SetBuildHeader(w.Header())
		if r.URL.Path == PathPrefix+SubmitRecordsEndpoint.Path {
			digests := map[cluster.GroupID]uint64{1: known.GetFingerprint(), 2: 0}
			assert.NoError(t, json.NewEncoder(w).Encode(MapDelta{ForNode: &NodeDelta{CatalogDigests: digests}}))
			return
		}
		var entries []CatalogEntry
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&entries))
		submissions <- entries
		// The refusal ends the exchange before the node needs a map.
		w.WriteHeader(http.StatusForbidden)
		assert.NoError(t, json.NewEncoder(w).Encode(NewError(ErrPermission, "catalog is refused")))
	}))
	defer server.Close()
	controller, err := newTransport([]string{server.Listener.Addr().String()}, server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	shards := new(shardStore)
	shards.digests.Store(new(NewShardDigests()))
	node := &NodeClient{
		Client: &Client{transport: controller, logger: slog.Default()}, keeper: new(RecordKeeper), shards: shards,
		listCatalog: func() []CatalogEntry { return []CatalogEntry{known, lost} },
	}
	require.ErrorIs(t, node.submitRecords(t.Context()), ErrPermission)
	require.Equal(t, []CatalogEntry{lost}, <-submissions)
}
