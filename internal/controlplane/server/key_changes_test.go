package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func (c *testCluster) createKeyForAllocations(names ...string) security.AccessKey {
	grants := map[string]api.Access{}
	for _, name := range names {
		c.createAllocation(name)
		grants[name] = api.AccessRead
	}
	return c.createKey(api.KeyOptions{Grants: grants})
}

func (c *testCluster) setGrant(key security.AccessKey, name string, access api.Access) error {
	return getError(c.admin.UpdateKey(c.t.Context(), api.GrantUpdate{KeyID: key.ID, Grants: map[string]api.Access{name: access}}))
}

func (c *testCluster) listGrantedNames(key security.AccessKey) (names []string) {
	stored, err := c.connectKey(key, c.addresses...).GetKey(c.t.Context(), key.ID)
	require.NoError(c.t, err)
	for _, grant := range stored.Grants {
		names = append(names, grant.Name)
	}
	return names
}

func TestGrantChangesSurviveTwoRecoveriesFromOneImage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	key := c.createKeyForAllocations("film", "sequel", "trailer")
	rollBack := c.copyOnlyController()
	require.NoError(t, c.setGrant(key, "film", api.AccessNone))
	rollBack(nodes...)
	// The absent node keeps the record of the first history.
	c.restartNodes(nodes[1:]...)()
	waitUntil(t, c.isCurrent)
	require.NoError(t, c.setGrant(key, "film", api.AccessRead))
	require.NoError(t, c.setGrant(key, "sequel", api.AccessNone))
	rollBack(nodes[1:]...)
	c.restartNodes(nodes...)()
	require.ElementsMatch(t, []string{"film", "trailer"}, c.listGrantedNames(key))
}

// A change of the outdated record would replace the grant that only the absent nodes have, or be replaced by it.
func TestGrantsDoNotChangeWhileAllRecordersOfAChangeMayBeUnreported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount + largeClusterRecorderCount)
	outdated, recorders := nodes[:cluster.DataCount], nodes[cluster.DataCount:]
	key := c.createKeyForAllocations("sequel")
	c.createAllocation("film")
	rollBack := c.copyOnlyController()
	closeNodes(outdated)
	require.NoError(t, c.setGrant(key, "film", api.AccessRead))
	rollBack(recorders...)
	waitForOutdated := c.restartNodes(outdated...)
	// A scrub needs only that the caller's key is accepted.
	waitUntil(t, func() bool { return c.admin.StartScrub(t.Context()) == nil })
	err := c.setGrant(key, "sequel", api.AccessNone)
	c.restartNodes(recorders...)()
	waitForOutdated()
	waitUntil(t, c.isCurrent)
	require.ErrorIs(t, err, api.ErrUnavailable, "the key has grants on %v after two acknowledged changes", c.listGrantedNames(key))
	require.NoError(t, c.setGrant(key, "sequel", api.AccessNone))
	require.Equal(t, []string{"film"}, c.listGrantedNames(key))
}

func TestRevocationThatTooFewNodesRecordAppliesAndIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, key := c.startNodes(cluster.MemberCount), c.createKey(api.KeyOptions{})
	closeNodes(nodes[:4])
	require.ErrorIs(t, c.admin.RevokeKey(t.Context(), key.ID), api.ErrOutcomeUnknown)
	require.ErrorIs(t, getError(c.admin.GetKey(t.Context(), key.ID)), api.ErrNotFound)
	c.restartNodes(nodes[0])()
	require.NoError(t, c.admin.RevokeKey(t.Context(), key.ID))
}
