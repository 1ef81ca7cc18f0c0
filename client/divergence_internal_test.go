package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllocationIsDivergentOnlyWithoutAPossibleQuorum(t *testing.T) {
	// Each letter is a member's hash at version 1. A dash is a member that is down, and a dot one at version 0.
	for hashes, expected := range map[string]bool{
		"aaaaabbbbb": true, "aaaaaabbbb": true, "aaaabbbb--": true, "aaaaaaabbb": false, "aaaaa.....": false, "----------": false,
	} {
		var members []MemberReport
		for _, hash := range hashes {
			switch hash {
			case '-':
				members = append(members, MemberReport{State: memberDown})
			case '.':
				members = append(members, MemberReport{State: memberVoting})
			default:
				members = append(members, MemberReport{State: memberVoting, Version: 1, HistoryHash: string(hash)})
			}
		}
		require.Equal(t, expected, isDivergent(members), hashes)
	}
}
