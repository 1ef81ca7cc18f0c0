package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func putFilesWithMetadata(client *nodetest.Client, count int) {
	for index := range count {
		submission := client.MakePut(fmt.Sprint("directory/", index), "content")
		submission.Operation.Changes[0].Attributes = []history.Attribute{{Key: "padding", Value: fmt.Sprintf("%2000d", index)}}
		client.RequireApplied(submission)
	}
}

func TestFullMembersRefuseOnlyDeletionsThatDoNotFit(t *testing.T) {
	c, client := startCluster(t)
	putFilesWithMetadata(client, 20)
	c.Clock.Advance(time.Second)
	for _, node := range c.Nodes {
		node.Store.SetSpaceLevel(kv.SpaceExhausted)
	}
	var err error
	deletion := client.MakeChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "directory/"})
	client.Coordinator.Submit(deletion, func(_ history.Result, result error) { err = result })
	c.Clock.Advance(100 * time.Millisecond)
	require.ErrorIs(t, err, wire.ErrNoSpace)

	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDelete, Path: "directory/0"}))
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 100}))
	require.Equal(t, "content", client.Get("directory/1"))
}

func TestFullMemberStopsStoringHistoryButLearnsOfDeletion(t *testing.T) {
	c, client := startCluster(t)
	client.Put("first", "content")
	c.Clock.Advance(time.Second)
	c.Nodes[10].Store.SetSpaceLevel(kv.SpaceExhausted)
	putFilesWithMetadata(client, 5)
	c.Clock.Advance(time.Minute)
	require.EqualValues(t, 1, c.Inspect(10, client.Allocation).Committed.Version)

	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDeleteAllocation}))
	c.RequireConverged(time.Minute)
	for key := range kv.ScanPrefix(c.Nodes[10].Store, []byte{byte(kv.SpaceFragment)}) {
		t.Errorf("the full member has kept fragment %x", key)
	}
}
