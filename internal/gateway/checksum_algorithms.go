package gateway

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/client"
)

// checksumAlgorithm is one of S3's checksums.
type checksumAlgorithm struct {
	newHash func() hash.Hash
	// polynomial is set for a CRC, in reversed notation.
	polynomial uint64
}

const crc64Name = checksumPrefix + "crc64nvme"

// checksumAlgorithms is keyed by header name.
var checksumAlgorithms = map[string]checksumAlgorithm{
	checksumPrefix + "crc32":     {func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	checksumPrefix + "crc32c":    {func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	crc64Name:                    {func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	checksumPrefix + "md5":       {newHash: md5.New},
	checksumPrefix + "sha1":      {newHash: sha1.New},
	checksumPrefix + "sha256":    {newHash: sha256.New},
	checksumPrefix + "sha512":    {newHash: sha512.New},
	checksumPrefix + "xxhash64":  {newHash: func() hash.Hash { return xxhash.New() }},
	checksumPrefix + "xxhash3":   {newHash: func() hash.Hash { return xxh3.New() }},
	checksumPrefix + "xxhash128": {newHash: func() hash.Hash { return xxh3.New128() }},
}

// formatAlgorithm converts a header name to the form of x-amz-checksum-algorithm, such as CRC32.
func formatAlgorithm(name string) string {
	return strings.ToUpper(strings.TrimPrefix(name, checksumPrefix))
}

func formatChecksum(hash hash.Hash) string { return base64.StdEncoding.EncodeToString(hash.Sum(nil)) }

// combineChecksums returns the checksum of a multipart file from those of its parts, without reading any data.
func combineChecksums(name, checksumType string, parts []client.PartInfo) (string, error) {
	algorithm := checksumAlgorithms[name]
	composite := algorithm.newHash()
	width := 8 * composite.Size()
	var crc uint64
	for index := range parts {
		part := &parts[index]
		digest, err := base64.StdEncoding.DecodeString(part.Attributes[name])
		if err != nil || len(digest) != composite.Size() {
			return "", newBadRequest("InvalidRequest", "part %d was uploaded without %s", part.Number, name)
		}
		if checksumType == compositeChecksum {
			composite.Write(digest)
			continue
		}
		var padded [8]byte
		copy(padded[8-len(digest):], digest)
		crc = shiftCRC(crc, part.Size, algorithm.polynomial, width) ^ binary.BigEndian.Uint64(padded[:])
	}
	if checksumType == compositeChecksum {
		return formatChecksum(composite) + "-" + strconv.Itoa(len(parts)), nil
	}
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-composite.Size():]), nil
}

// shiftCRC multiplies crc by x^(8*byteCount) modulo the polynomial. The CRC of A followed by B is shiftCRC(CRC(A), len(B)) ^ CRC(B).
// In reversed notation, the highest of width bits is the coefficient of x^0.
func shiftCRC(crc uint64, byteCount int64, polynomial uint64, width int) uint64 {
	one := uint64(1) << (width - 1)
	multiply := func(a, b uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if a&bit != 0 {
				product ^= b
			}
			b = b>>1 ^ (b&1)*polynomial
		}
		return product
	}
	for power := one >> 8; byteCount != 0; byteCount, power = byteCount>>1, multiply(power, power) {
		if byteCount&1 != 0 {
			crc = multiply(crc, power)
		}
	}
	return crc
}
