package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestOnlyListingOfEarlierFilesLeavesTheConnectionReader(t *testing.T) {
	m, disk := startScriptedMember(t)
	m.saveFiles("content", "later")
	listVersion := func(version uint64) replyChannel {
		query := history.Query{Kind: history.QueryList, AtVersion: true, Version: version}
		return m.sendRequest(&wire.Read{Allocation: m.allocation, Query: query, WithAnswer: true})
	}
	earlier, current := listVersion(1), listVersion(2)
	require.Empty(t, earlier)
	require.Len(t, current, 1)
	disk.runTasks()
	for expectedCount, replies := range map[int]replyChannel{1: earlier, 2: current} {
		var answer history.Answer
		require.NoError(t, codec.Decode((<-replies).(*wire.ReadReply).Answer, &answer))
		require.Len(t, answer.Entries, expectedCount)
	}
}
