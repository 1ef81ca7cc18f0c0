package erasure

import "github.com/picoleta/ostraka/internal/base/cluster"

// WideHolderCount members with two of the WideFragments each can rebuild a blob.
const WideHolderCount = cluster.DataCount / 2

// WideFragments holds the Fragments of an inline blob, followed by one extra parity fragment for each member.
// Any cluster.DataCount of them decode the blob.
type WideFragments [2 * cluster.MemberCount][]byte

// GetExtraSlot returns the index in WideFragments of the extra fragment of the member in slot. Verify takes it as the slot.
func GetExtraSlot(slot cluster.Slot) cluster.Slot { return slot + cluster.MemberCount }

// IsExtraSlot reports whether slot is a result of GetExtraSlot.
func IsExtraSlot(slot cluster.Slot) bool { return slot >= cluster.MemberCount }

// IsWideSize reports whether size bytes of inline content are worth extra fragments.
// Beyond it, they take as long as the round that they save, and halve the throughput: journal/wide-batches.md.
func IsWideSize(size int64) bool { return IsInlineSize(2 * size) }

// EncodeWide is Encode for the only stripe of an inline blob, with the extra fragments.
func EncodeWide(blob cluster.UniqueID, data []byte) (fragments WideFragments) {
	encodeFragments(getWideEncoder(), fragments[:], nil, blob, 0, data)
	return fragments
}

// RebuildWide is Rebuild for the result of EncodeWide.
func RebuildWide(blob cluster.UniqueID, fragments *WideFragments, size int) error {
	data, err := decodeFragments(getWideEncoder(), nil, fragments[:], size)
	if err == nil {
		*fragments = EncodeWide(blob, data)
	}
	return err
}
