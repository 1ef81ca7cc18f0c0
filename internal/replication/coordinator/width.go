package coordinator

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
)

// A wider batch sends more bytes, and fewer members decide it in one round. journal/one-round-on-seven.md compares the widths.

// isTripleSize reports whether byteCount of inline content is worth width 3 although all members are available for width 2.
func isTripleSize(byteCount int64) bool { return erasure.IsWideSize(2 * byteCount) }

// chooseWidth sets the width of the term's next batch, and whether it needs a certificate. absent members are down or slow.
func (t *term) chooseWidth(batch *history.Batch, inlineBytes int64, absent cluster.SlotSet) {
	isWideSize := erasure.IsWideSize(inlineBytes)
	batch.IsTriple = batch.Format >= 5 && isWideSize && (absent != 0 || isTripleSize(inlineBytes))
	// The extra fragments also keep a certified batch decodable if old disks leave it under K holders.
	batch.IsWide = batch.IsTriple || (isWideSize && absent.Count() < quorum.ToleratedCount)
	// Without its fast quorum, the flag tells other coordinators that the replies to Accept acknowledge nothing.
	batch.NeedsCertificate = !batch.IsWide || (absent != 0 && !batch.IsTriple) || t.isBehindNarrower(batch.GetWidth())
}

// isBehindNarrower reports whether a batch of width would follow one that its holders cannot rebuild.
// A decision includes the ancestors, which a recovery must rebuild unless a certificate covers them.
func (t *term) isBehindNarrower(width quorum.Width) bool {
	return slices.ContainsFunc(t.getEntriesAbove(t.certifiable), func(entry *chainEntry) bool {
		sentWidth := entry.batch.GetWidth()
		if entry.batch.Ballot != t.ballot {
			sentWidth = max(sentWidth, quorum.Double)
		}
		// A recovery must not keep a batch that full members have refused: see low_space.go.
		return (sentWidth < width && len(entry.batch.InlineBlobs) > 0) || (entry.mayNotFit && width == quorum.Triple)
	})
}

// getFastQuorum returns the number of acceptors that decide entry without a certificate, or a number above all members.
func (t *term) getFastQuorum(entry *chainEntry) int {
	// A kept batch has the witnesses of another ballot.
	if entry.batch.NeedsCertificate || entry.batch.Ballot != t.ballot {
		return cluster.MemberCount + 1
	}
	return entry.batch.GetWidth().GetFastQuorum()
}

func countInlineBytes(writes []*Submission) (byteCount int64) {
	for _, s := range writes {
		for _, payload := range s.Payloads {
			byteCount += int64(len(payload))
		}
	}
	return byteCount
}

// encodeInlineBlobs gives the operation's inline blobs new IDs, so that collecting
// an undone or repeated copy of the operation never touches the copy that is applied.
func encodeInlineBlobs(fragments []erasure.WideFragments, s *Submission, ids *cluster.IDSource, b *history.Batch) []erasure.WideFragments {
	for i, blob := range s.Operation.AssignInlineBlobs(ids.NewInlineID) {
		var encoded erasure.WideFragments
		if b.IsWide {
			encoded = erasure.EncodeWide(blob.ID, s.Payloads[i], b.IsTriple)
		} else {
			narrow := erasure.Encode(blob.ID, 0, s.Payloads[i])
			copy(encoded[:], narrow[:])
		}
		fragments = append(fragments, encoded)
	}
	return fragments
}
