package workload

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	wordSize = 8
	// multiplier is odd, so inverseMultiplier undoes it modulo 2^64.
	multiplier        = 0x9e3779b97f4a7c15
	inverseMultiplier = 0xf1de83e19937733d
	// opaqueFlag marks the ID of a value whose ETag is not its MD5. The rest of that ID is the size.
	opaqueFlag = 1 << 63
	// seedAttribute is the key of the user metadata that repeats a value's seed. The AWS SDK omits the prefix.
	seedAttribute, metadataPrefix = "seed", "x-amz-meta-"
)

// makeContent returns length bytes from offset of the content of seed.
// Each aligned word reveals the seed, so a reader can verify any range without knowing which put it came from.
func makeContent(seed uint64, offset, length int64) []byte {
	skipped := offset % wordSize
	content := make([]byte, 0, skipped+length+wordSize)
	for index := uint64(offset / wordSize); int64(len(content)) < skipped+length; index++ {
		content = binary.LittleEndian.AppendUint64(content, (seed^index*multiplier)*multiplier)
	}
	return content[skipped : skipped+length]
}

// recoverSeed returns the seed of data that starts at offset, or 0 if it has no aligned word.
func recoverSeed(data []byte, offset int64) uint64 {
	start := (wordSize - offset%wordSize) % wordSize
	if int64(len(data)) < start+wordSize {
		return 0
	}
	return binary.LittleEndian.Uint64(data[start:])*inverseMultiplier ^ uint64((offset+start)/wordSize)*multiplier
}

// makeValue describes the content of seed. isOpaque selects the ID of an upload whose ETag is no MD5.
func makeValue(seed uint64, size int64, isOpaque bool) record.Value {
	if isOpaque {
		return record.Value{ID: opaqueFlag | uint64(size), Size: size, Seed: seed}
	}
	digest := md5.Sum(makeContent(seed, 0, size))
	return record.Value{ID: parseValueID(hex.EncodeToString(digest[:]), size), Size: size, Seed: seed}
}

func isOpaque(valueID uint64) bool { return valueID&opaqueFlag != 0 }

// parseValueID never returns 0, so a malformed ETag is a value that nobody wrote.
func parseValueID(etag string, size int64) uint64 {
	if strings.Contains(etag, "-") {
		return opaqueFlag | uint64(size)
	}
	digest, _ := hex.DecodeString(strings.Trim(etag, `"`))
	return binary.BigEndian.Uint64(append(digest, make([]byte, wordSize)...))&^opaqueFlag | 1
}

func makeFile(path int, etag string, size int64, version uint64) record.File {
	return record.File{Path: path, Value: record.Value{ID: parseValueID(etag, size), Size: size}, Version: version, ETag: etag}
}

// makeDataResponse returns the response of a get or a ranged get, and verifies that all of data comes from one seed.
func makeDataResponse(request *record.Request, file record.File, data []byte) record.Response {
	length := file.Size
	if request.Kind == record.KindGetRange {
		length = max(0, min(request.Length, file.Size-request.Offset))
	}
	file.Seed = recoverSeed(data, request.Offset)
	response := record.Response{Outcome: record.OutcomeOK, Files: []record.File{file}}
	if int64(len(data)) != length {
		response.Corruption = fmt.Sprintf("received %d bytes, expected %d", len(data), length)
	} else if !isRangeOfOneValue(data, request.Offset) {
		response.Corruption = "the bytes are not those of one value"
	}
	return response
}

// makeAttributes returns none for an empty value, so that two puts of one still give the same result.
func makeAttributes(prefix string, value record.Value) map[string]string {
	if value.Size == 0 {
		return nil
	}
	return map[string]string{prefix + seedAttribute: strconv.FormatUint(value.Seed, 16)}
}

// addAttributes verifies that attributes and the bytes of response's file come from one seed, and records that seed.
func addAttributes(response record.Response, prefix string, attributes map[string]string) record.Response {
	file, text := &response.Files[0], attributes[prefix+seedAttribute]
	seed, _ := strconv.ParseUint(text, 16, 64) // A malformed seed is 0, which only an empty file may have.
	if response.Corruption == "" && ((seed == 0) != (file.Size == 0) || (file.Seed != 0 && file.Seed != seed)) {
		response.Corruption = fmt.Sprintf("attribute %s is %q, but the content has size %d and seed %x",
			seedAttribute, text, file.Size, file.Seed)
	}
	file.Seed = seed
	return response
}

// isRangeOfOneValue reports whether data, which starts at offset, comes from one seed, or is too short to tell.
func isRangeOfOneValue(data []byte, offset int64) bool {
	seed := recoverSeed(data, offset)
	return len(data) < 2*wordSize || (seed != 0 && bytes.Equal(data, makeContent(seed, offset, int64(len(data)))))
}

// makePutResponse returns the response of a successful put, and verifies its ETag.
func makePutResponse(value record.Value, etag string, version uint64) record.Response {
	response := record.Response{Outcome: record.OutcomeOK, Version: version}
	if parseValueID(etag, value.Size) != value.ID {
		response.Corruption = fmt.Sprintf("ETag %q is not that of the content", etag)
	}
	return response
}

// addListedFile appends an entry of a listing to response, and verifies its name and order.
func addListedFile(response *record.Response, directory record.Directory, name string, file record.File) {
	firstPath := 0
	if len(response.Files) > 0 {
		firstPath = response.Files[len(response.Files)-1].Path + 1
	}
	for file.Path = firstPath; file.Path < record.PathCount; file.Path++ {
		if name == formatPath(directory, file.Path) {
			response.Files = append(response.Files, file)
			return
		}
	}
	response.Corruption = fmt.Sprintf("entry %q was never written, or is out of order", name)
}

func formatPath(directory record.Directory, path int) string {
	return fmt.Sprintf("%s/%d", directory.Name, path)
}
