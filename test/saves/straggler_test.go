package saves

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// expectedState is what an allocation must show.
type expectedState struct {
	contents map[string][]byte
	versions map[string]uint64
	deleted  []string
}

func (s *expectedState) putFile(t *testing.T, allocation *client.Allocation, path, seed string) {
	s.contents[path] = harness.MakeContent(path+seed, harness.InlineSize)
	s.versions[path] = harness.PutFile(t, allocation, path, s.contents[path]).Version
}

func (s *expectedState) deleteFile(t *testing.T, allocation *client.Allocation, path string) {
	_, err := allocation.Delete(t.Context(), path, client.DeleteOptions{})
	require.NoError(t, err)
	delete(s.contents, path)
	delete(s.versions, path)
	s.deleted = append(s.deleted, path)
}

// requireMetadata checks stat, listing and deleted paths, none of which needs a fragment.
func (s *expectedState) requireMetadata(t *testing.T, allocation *client.Allocation, frontends []harness.Frontend) {
	for path, version := range s.versions {
		info, err := allocation.Stat(t.Context(), path)
		require.NoError(t, err, path)
		require.Equal(t, version, info.Version, path)
	}
	listed := map[string]uint64{}
	for entry, err := range allocation.List(t.Context(), client.ListOptions{}) {
		require.NoError(t, err)
		listed[entry.Path] = entry.Version
	}
	require.Equal(t, s.versions, listed)
	for _, reader := range frontends {
		for _, path := range s.deleted {
			_, err := reader.Get(path)
			require.ErrorIs(t, err, client.ErrNotFound, "%s through %s", path, reader.Name)
		}
	}
}

func TestStaleNodesReturnWhileThreeOthersAreDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	writer := harness.CreateAllocation(t, c, "film")
	members := harness.GetMembers(t, writer)
	// The stale nodes have data slots, which a reader prefers.
	stale, others := members[:3], members[3:6]

	state := &expectedState{contents: map[string][]byte{}, versions: map[string]uint64{}}
	for index := range 10 {
		state.putFile(t, writer, fmt.Sprint("deleted-", index), "")
	}
	for _, path := range []string{"overwritten-0", "overwritten-1", "unchanged"} {
		state.putFile(t, writer, path, "")
	}
	staleVersion := harness.WaitUntilConverged(t, writer, 1)
	c.WaitHealthy()

	c.Kill(stale...)
	for index := range 10 {
		state.deleteFile(t, writer, fmt.Sprint("deleted-", index))
	}
	for index := range 30 {
		state.putFile(t, writer, fmt.Sprint("overwritten-", index%2), fmt.Sprint(index))
	}
	require.GreaterOrEqual(t, state.versions["overwritten-1"], staleVersion+40)

	// These readers have seen nothing, so no cache or remembered version protects them.
	reader, frontends := c.NewClient().Allocation("film"), harness.NewFrontends(t, c, "film")
	c.Kill(others...)
	c.Start(stale...)

	state.requireMetadata(t, reader, frontends)
	for _, frontend := range frontends {
		for _, path := range slices.Sorted(maps.Keys(state.contents)) {
			// An overwritten file has 4 reachable fragments, so "unavailable" is a right answer. An old content is not.
			if actual, err := frontend.Get(path); path == "unchanged" || !errors.Is(err, client.ErrUnavailable) {
				require.NoError(t, err, "%s through %s", path, frontend.Name)
				harness.RequireContent(t, state.contents[path], actual, path+" through "+frontend.Name)
			}
		}
	}
	state.putFile(t, reader, "new", "")
	state.requireMetadata(t, reader, frontends)

	c.Start(others...)
	harness.WaitUntilConverged(t, writer, state.versions["new"])
	state.requireMetadata(t, reader, frontends)
	harness.RequireFiles(t, c, "film", state.contents)
}
