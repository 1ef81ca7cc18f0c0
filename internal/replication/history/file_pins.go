package history

import (
	"cmp"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// MaxFilePins limits one FilePins. With the longest paths it still fits a batch.
const MaxFilePins = 3072

// FilePin names the file that Path had at Version. A prune keeps such a file while a client has it open.
type FilePin struct {
	Path    string
	Version uint64
}

// Code implements codec.Value.
func (p *FilePin) Code(c *codec.Codec) {
	c.String(&p.Path)
	codec.Uint(c, &p.Version)
}

func (p *FilePin) getEncodedSize() int { return getEncodedKeySize(&p.Path) + 10 }

// CompareFilePins orders by version first.
func CompareFilePins(a, b FilePin) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.Path, b.Path))
}

// FilePins is sorted by CompareFilePins.
type FilePins []FilePin

// Code implements codec.Value.
func (p *FilePins) Code(c *codec.Codec) {
	codeBoundedSlice(c, (*[]FilePin)(p), MaxFilePins, (*FilePin).Code, (*FilePin).getEncodedSize)
}

// hasFile requires results of ResolveFilePin.
func (p *FilePins) hasFile(path string, supersedingVersion uint64) bool {
	_, isFound := slices.BinarySearchFunc(*p, FilePin{path, supersedingVersion - 1}, CompareFilePins)
	return isFound
}

// ResolveFilePin returns pin with the last version at which its path had that file. That is zero if the file is current or released.
func ResolveFilePin(reader kv.Reader, allocation cluster.AllocationID, pin FilePin) (resolved FilePin, isKept bool) {
	keys := keyBuilder{allocation}
	lower := keys.makeOldFileKey(pin.Path, min(pin.Version, latestVersion-1)+1)
	for key, value := range kv.ScanRange(reader, lower, keys.makeOldFileKey(pin.Path, latestVersion)) {
		if decodeFileHeader(value).Version > pin.Version {
			break
		}
		version := parseSupersedingVersion(key)
		return FilePin{pin.Path, version - 1}, reader.Get(keys.makeKeptKey(pin.Path, version)) != nil
	}
	return FilePin{}, false
}
