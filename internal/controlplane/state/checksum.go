package state

import (
	"bytes"
	"fmt"

	"github.com/zeebo/xxh3"
)

// etcd's database has no checksums, and each controller answers from its own. So each commit ends the header with a checksum
// of the whole state. It is no field of header: a writer that does not maintain it must drop it.

const checksumPrefix = `,"checksum":"`

// stateChecksum is the XOR of the hashes of all records.
type stateChecksum struct {
	hashes map[string]uint64
	sum    uint64
	// storedSuffix is the header from its checksumPrefix on, or empty.
	storedSuffix string
}

// hashRecord returns 0 for a deletion.
func hashRecord(key string, value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	return xxh3.HashSeed(value, xxh3.HashString(key))
}

func formatChecksumSuffix(sum uint64) string { return fmt.Sprintf(`%s%016x"}`, checksumPrefix, sum) }

func (c *stateChecksum) applyRecord(key string, value []byte) {
	if key == HeaderKey {
		body, _, _ := bytes.Cut(value, []byte(checksumPrefix))
		value, c.storedSuffix = body, string(value[len(body):])
	}
	hash := hashRecord(key, value)
	c.sum ^= c.hashes[key] ^ hash
	c.hashes[key] = hash
	if len(value) == 0 {
		delete(c.hashes, key)
	}
}

// VerifyRecords requires that all records of a revision have been applied.
func (c *stateChecksum) VerifyRecords() error {
	if c.storedSuffix != "" && c.storedSuffix != formatChecksumSuffix(c.sum) {
		return fmt.Errorf("the records have checksum %016x, which differs from that in their header", c.sum)
	}
	return nil
}

// PutHeaderWithChecksum must be the last write of the transaction.
func (t *Transaction) PutHeaderWithChecksum() {
	encoded := EncodeRecord(t.Header)
	t.Writes[HeaderKey] = encoded[:len(encoded)-len("}")]
	sum := t.Base.Checksum.sum
	for key, value := range t.Writes {
		sum ^= t.Base.Checksum.hashes[key] ^ hashRecord(key, []byte(value))
	}
	t.Writes[HeaderKey] += formatChecksumSuffix(sum)
}
