package history

import (
	"encoding/binary"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// The keys of one allocation, after the prefix of kv.MakeKey. Integers are big-endian.
//
//	SpaceFile     path                                      File
//	SpaceOld      tagOldFile, escaped path, version         the File that this version superseded
//	SpaceOld      tagChunk, version, index                  pathChunk
//	SpaceOld      tagKept, escaped path, version            one byte: that superseded file is kept
//	SpaceOld      tagTimeSteps                              timeSteps
//	SpaceOld      tagLineage, version                       the ballot of the pruned batches up to this version
//	SpaceOld      tagTombstone, hash of the path            tombstone
//	SpaceOld      tagRequest, request ID                    requestRecord
//	SpaceOld      tagSummary, version                       batchSummary
//	SpaceOld      tagSnapshot, name                         Snapshot
//	SpaceOld      tagPin, inverted version, snapshot ID     one byte
//	SpaceOld      tagPinnedFile, snapshot ID, version, path one byte: that superseded file is pinned
//	SpaceOld      tagDeletedPin, version, snapshot ID       the pinned version of a snapshot that this version deleted
//	SpaceOld      tagEndedPin, version, snapshot ID         the index key from which to expire its files
//	SpaceOld      tagDeparture, escaped path, position      the target of a rename from that path
//	SpaceOld      tagArrival, escaped path, position        one byte: a departure has that target
//	SpaceOld      tagTrimQueue, path                        one byte: departures from that path may be unneeded
//	SpaceOld      tagSpan, 0 and the end, or 1 for the last span
//	SpaceHistory  version                                   Record
//	SpaceBlob     blob ID                                   blobRecord
//	SpaceUpload   tagUpload, escaped path, upload ID        uploadRecord
//	SpaceUpload   tagPart, escaped path, upload ID, number  File
//	SpaceUpload   tagLocks, file ID                         lockList
type keyBuilder struct {
	allocation cluster.AllocationID
}

const (
	tagChunk     = 'c'
	tagKept      = 'k'
	tagOldFile   = 'f'
	tagPart      = 'p'
	tagRequest   = 'r'
	tagSummary   = 's'
	tagTimeSteps = 't'
	tagTombstone = 'd'
	tagUpload    = 'u'

	tagSnapshot   = 'N'
	tagPin        = 'P'
	tagPinnedFile = 'F'
	tagDeletedPin = 'D'
	tagEndedPin   = 'E'

	tagArrival   = 'a'
	tagDeparture = 'm'
	tagTrimQueue = 'q'

	tagSpan = 'S'
)

// A path that other fields follow is escaped and terminated, which preserves
// the order of paths and keeps the keys of one path contiguous.
const (
	escapedZero    = "\x00\xff"
	pathTerminator = "\x00\x01"
)

const (
	versionKeyLength = 8
	numberKeyLength  = 4
)

// MakeRecordKey returns the key of the batch record at version.
func MakeRecordKey(allocation cluster.AllocationID, version uint64) []byte {
	return binary.BigEndian.AppendUint64(kv.MakeKey(kv.SpaceHistory, allocation, versionKeyLength), version)
}

func (k keyBuilder) makeFileKey(path string) []byte {
	return append(kv.MakeKey(kv.SpaceFile, k.allocation, len(path)), path...)
}

func (k keyBuilder) makeBlobKey(id cluster.UniqueID) []byte {
	return id.AppendKey(kv.MakeKey(kv.SpaceBlob, k.allocation, cluster.UniqueKeyLength))
}

// makeEscapedPrefix returns the prefix of the keys of all paths that start with pathPrefix.
func (k keyBuilder) makeEscapedPrefix(space kv.Space, tag byte, pathPrefix string) []byte {
	const maxSuffixLength = len(pathTerminator) + cluster.UniqueKeyLength + numberKeyLength
	escaped := strings.ReplaceAll(pathPrefix, "\x00", escapedZero)
	return append(append(kv.MakeKey(space, k.allocation, 1+len(escaped)+maxSuffixLength), tag), escaped...)
}

// parseEscapedPath returns the path of a key in which suffixLength bytes follow the terminator.
func parseEscapedPath(key []byte, suffixLength int) string {
	return strings.ReplaceAll(string(key[kv.PrefixLength+1:len(key)-suffixLength-len(pathTerminator)]), escapedZero, "\x00")
}

func (k keyBuilder) makeOldFilePrefix(pathPrefix string) []byte {
	return k.makeEscapedPrefix(kv.SpaceOld, tagOldFile, pathPrefix)
}

func (k keyBuilder) makeOldFileKey(path string, supersedingVersion uint64) []byte {
	return binary.BigEndian.AppendUint64(append(k.makeOldFilePrefix(path), pathTerminator...), supersedingVersion)
}

func (k keyBuilder) makeChunkKey(version uint64, index uint32) []byte {
	key := append(kv.MakeKey(kv.SpaceOld, k.allocation, 1+versionKeyLength+numberKeyLength), tagChunk)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, version), index)
}

func (k keyBuilder) makeTimeStepsKey() []byte {
	return append(kv.MakeKey(kv.SpaceOld, k.allocation, 1), tagTimeSteps)
}

func (k keyBuilder) makeUploadPrefix(pathPrefix string) []byte {
	return k.makeEscapedPrefix(kv.SpaceUpload, tagUpload, pathPrefix)
}

func (k keyBuilder) makeUploadKey(path string, upload cluster.UniqueID) []byte {
	return upload.AppendKey(append(k.makeUploadPrefix(path), pathTerminator...))
}

func (k keyBuilder) makePartPrefix(path string, upload cluster.UniqueID) []byte {
	return upload.AppendKey(append(k.makeEscapedPrefix(kv.SpaceUpload, tagPart, path), pathTerminator...))
}

func (k keyBuilder) makePartKey(path string, upload cluster.UniqueID, number uint32) []byte {
	return binary.BigEndian.AppendUint32(k.makePartPrefix(path, upload), number)
}

func parseUploadKey(key []byte) (path string, upload cluster.UniqueID) {
	return parseEscapedPath(key, cluster.UniqueKeyLength), cluster.ParseUniqueKey(key[len(key)-cluster.UniqueKeyLength:])
}

func parsePartNumber(key []byte) uint32 {
	return binary.BigEndian.Uint32(key[len(key)-numberKeyLength:])
}

// getNextKey returns the lowest key above key.
func getNextKey(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// getNextPath returns the lowest path above path.
func getNextPath(path string) string { return path + "\x00" }

// getPathPrefixEnd returns the lowest path above all that start with prefix. There is none if all its bytes are 0xff.
func getPathPrefixEnd(prefix string) (string, bool) {
	if strings.Count(prefix, "\xff") == len(prefix) {
		return "", false
	}
	return string(kv.GetPrefixEnd([]byte(prefix))), true
}
