package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestUserCannotQueueANamingForTheDisk(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	require.True(t, mayQueueNaming(client.Process, client.Allocation))
	client.LacksAdminRights = true
	require.False(t, mayQueueNaming(client.Process, client.Allocation))
}
