// Package quorum has the arithmetic of the replication protocol: how many members decide a batch, and which replies refute one.
// The coordinator, the simulator and test/model share it. docs/protocol.md has the rules that use it.
package quorum

import "github.com/picoleta/ostraka/internal/base/cluster"

const (
	// ToleratedCount members may be missing from a write quorum, or from the votes of a recovery.
	ToleratedCount = cluster.MemberCount - cluster.WriteQuorum
	// MaxLostCount members of an allocation may have lost state, known or not.
	MaxLostCount = cluster.MemberCount - cluster.DataCount
	// MaxOldDiskCount of them may vote although they have.
	MaxOldDiskCount = 2
)

// Width is the number of fragments of each inline blob that a member stores until the batch is committed.
type Width uint8

// The widths.
const (
	Narrow Width = 1 + iota
	Double
	Triple
)

// GetHolderCount returns the number of members whose fragments rebuild a batch.
func (w Width) GetHolderCount() int { return cluster.DataCount / int(w) }

// getMinFastQuorum returns the fewest acceptors of which any W votes include enough holders to rebuild a wide batch.
// A recovery assumes this number, because an earlier release decided a batch of width 2 on it.
func (w Width) getMinFastQuorum() int { return w.GetHolderCount() + ToleratedCount + MaxOldDiskCount }

// GetFastQuorum returns the number of acceptors that decide a wide batch without a certificate.
func (w Width) GetFastQuorum() int {
	if w == Triple {
		return w.getMinFastQuorum()
	}
	// On 8, three old disks would undo a write that is on more than W members. On 9, two would cause a false conflict.
	return cluster.MemberCount
}
