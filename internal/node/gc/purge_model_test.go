package gc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// modelMember is the true state of a member, of which a purge sees only the reply.
type modelMember struct{ isRemoved, isSilent, isVoting, hasLock bool }

var modelMembers = []modelMember{
	{isRemoved: true},
	{},
	{isSilent: true},
	{isVoting: true},
	{isVoting: true, isSilent: true},
	{isVoting: true, hasLock: true},
	{isVoting: true, hasLock: true, isSilent: true},
}

// visitGroups extends group to each multiset of ten members.
func visitGroups(group, choices []modelMember, visit func([]modelMember)) {
	if len(group) == cluster.MemberCount {
		visit(group)
		return
	}
	for index, member := range choices {
		visitGroups(append(group, member), choices[index:], visit)
	}
}

func TestPurgeRuleInEveryStateOfAGroup(t *testing.T) {
	visitGroups(nil, modelMembers, func(group []modelMember) {
		var replies []*wire.InspectReply
		voterCount, lockCount, silentCount := 0, 0, 0
		for _, member := range group {
			if member.isSilent {
				replies, silentCount = append(replies, nil), silentCount+1
			} else if !member.isRemoved {
				replies = append(replies, &wire.InspectReply{Voting: member.isVoting, IsLocked: member.hasLock})
			}
			if member.isVoting {
				voterCount++
			}
			if member.hasLock {
				lockCount++
			}
		}
		mayBeAcknowledged := lockCount > 0 && voterCount-lockCount <= cluster.MemberCount-cluster.WriteQuorum
		isPermitted, _ := evaluatePurge(replies)
		if voterCount >= cluster.DataCount || mayBeAcknowledged {
			require.False(t, isPermitted, "%+v", group)
		} else if silentCount+lockCount == 0 {
			require.True(t, isPermitted, "%+v", group)
		}
	})
}
