package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
)

const (
	// Later versions only add keys and fields to oldestFormatVersion, so a migration rewrites nothing but the format file.
	formatVersion       = 3
	oldestFormatVersion = 1

	// Every version of the format file starts with versionLayout and ends with checksumLayout.
	versionLayout  = "ostraka node storage\nversion %d\n"
	formatLayout   = versionLayout + "salt %016x\n"
	checksumLayout = "checksum %08x\n"
)

// storeFormat is the content of the format file. The zero value stands for a store that does not exist yet.
type storeFormat struct {
	version int
	// salt seeds the checksums of frame headers.
	salt uint64
}

func (f storeFormat) isNew() bool { return f.version == 0 }

func encodeFormat(version int, salt uint64) string {
	return appendChecksum(fmt.Sprintf(formatLayout, version, salt))
}

func appendChecksum(content string) string {
	return content + fmt.Sprintf(checksumLayout, crc32.ChecksumIEEE([]byte(content)))
}

// loadFormat changes nothing. It must precede any change to the directory and any search for damage,
// because a store of a later release may look damaged.
func (d *directory) loadFormat() (format storeFormat, err error) {
	stored, err := d.readFile(formatFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return format, d.checkPristine()
	} else if err != nil {
		return format, classifyReadError(err)
	}
	content := string(stored)
	checksumOffset := max(0, len(content)-len(appendChecksum("")))
	_, err = fmt.Sscanf(content, versionLayout, &format.version)
	isIntact := err == nil && content == appendChecksum(content[:checksumOffset])
	if isIntact && (format.version < oldestFormatVersion || format.version > formatVersion) {
		return format, fmt.Errorf("%w: version is %d, and this release reads versions %d to %d",
			ErrUnsupportedFormat, format.version, oldestFormatVersion, formatVersion)
	}
	_, err = fmt.Sscanf(content, formatLayout, &format.version, &format.salt)
	if err != nil || content != encodeFormat(format.version, format.salt) {
		return format, newLostStateError("file %s is damaged", formatFileName)
	}
	return format, nil
}

// checkPristine tells an interrupted creation from a store that has lost its format file.
func (d *directory) checkPristine() error {
	segments, err := loadSegments([]*device{{directory: d}})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return classifyReadError(err)
	case !segments.isPristine():
		return newLostStateError("file %s is missing", formatFileName)
	}
	return nil
}

// writeFormat replaces the format file atomically. It is the last step of a store's creation, so the file proves that the
// index and the log existed. In a migration it precedes the first write, so a crash leaves a valid store of either version.
func (d *directory) writeFormat(salt uint64) error {
	if err := errors.Join(d.writeFile(temporaryFileName, encodeFormat(formatVersion, salt)), d.syncDirectory(d.path)); err != nil {
		return err
	}
	if err := d.fs.Rename(d.getPath(temporaryFileName), d.getPath(formatFileName)); err != nil {
		return err
	}
	return d.syncDirectory(d.path)
}
