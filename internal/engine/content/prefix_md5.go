package content

import (
	"crypto/md5"
	"hash"
)

// prefixMD5 hashes the first length bytes of a draft while they are written in order, so that a new file gets its MD5 without a read.
type prefixMD5 struct {
	digest hash.Hash
	length int64
}

// recordChange must precede each change of the content at offset or above.
func (p *prefixMD5) recordChange(offset int64) {
	if offset < p.length {
		*p = prefixMD5{}
	}
}

func (p *prefixMD5) recordWrite(data []byte, offset int64) {
	if offset != p.length {
		return
	}
	if p.digest == nil {
		p.digest = md5.New()
	}
	p.digest.Write(data)
	p.length += int64(len(data))
}

// findSum returns the MD5 of the content, if the prefix has its size.
func (p *prefixMD5) findSum(size int64) (sum [md5.Size]byte, isFound bool) {
	if p.digest == nil || p.length != size {
		return sum, false
	}
	return [md5.Size]byte(p.digest.Sum(nil)), true
}
