package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestMemberDeniesNoHistoryByAKeyThatMayBeOutdated(t *testing.T) {
	c, admin := startCluster(t)
	admin.Put("file", "first")
	admin.Put("file", "second")
	c.RequireConverged(time.Minute)
	grantVersion := admin.Read(fileQuery).Answer.File.Version
	user := c.NewClient(admin.Allocation)
	user.LacksAdminRights, user.OldestVersion, user.MayLackHistory = true, grantVersion, true

	for _, testCase := range []struct {
		query    history.Query
		expected wire.Status
	}{
		{fileQuery, wire.StatusOK},
		{history.Query{Kind: history.QueryFile, Path: "file", AtVersion: true, Version: grantVersion}, wire.StatusOK},
		{history.Query{Kind: history.QueryFile, Path: "file", AtVersion: true, Version: grantVersion - 1}, wire.StatusNotReady},
		{history.Query{Kind: history.QueryList, AtVersion: true, Version: grantVersion - 1}, wire.StatusNotReady},
		{history.Query{Kind: history.QueryVersionAtTime}, wire.StatusNotReady},
	} {
		var reply wire.ReadReply
		require.NoError(t, user.CallNode(1, &wire.Read{Allocation: admin.Allocation, Query: testCase.query, WithAnswer: true}, &reply))
		require.Equal(t, testCase.expected, reply.Status, "%+v", testCase.query)
	}
}
