// Package posixattr encodes file types, permissions and modification times as stored paths and attributes.
//
// The form is that of rclone. The attributes are S3 user metadata, a symbolic link is a file with LinkSuffix
// that holds the target, and a directory is a marker: an empty file whose path ends with a slash.
package posixattr

import (
	"fmt"
	"io/fs"
	"maps"
	"mime"
	"path"
	"strconv"
	"strings"
	"time"
)

const (
	// ModTimeKey is the attribute that holds the modification time in decimal seconds.
	ModTimeKey = "x-amz-meta-mtime"
	// ModeKey is the attribute that holds st_mode.
	ModeKey = "x-amz-meta-mode"
	// ContentTypeKey is the attribute that S3 serves as Content-Type.
	ContentTypeKey = "content-type"
	// LinkSuffix ends the stored path of a symbolic link.
	LinkSuffix = ".rclonelink"

	unixTypeMask = 0o170000
)

var unixFileTypes = map[fs.FileMode]uint64{0: 0o100000, fs.ModeDir: 0o040000, fs.ModeSymlink: 0o120000}

// digestKeys are the attributes in which rclone and s3cmd store a digest of the content.
// A put itself omits the checksums that the gateway stored.
var digestKeys = []string{"x-amz-meta-md5chksum", "x-amz-meta-s3cmd-attrs"}

// Metadata is what a round trip keeps. It has no owner, and no setuid, setgid or sticky bit.
type Metadata struct {
	// Mode has the type, and if HasMode also the permissions.
	Mode    fs.FileMode
	HasMode bool
	// ModTime is zero if it is unknown.
	ModTime time.Time
}

// Decode returns the metadata of a stored file. It ignores malformed attributes, because any S3 client may set them.
func Decode(storedPath string, size int64, attributes map[string]string) Metadata {
	m := Metadata{ModTime: ParseTime(attributes[ModTimeKey])}
	fileTypes := []fs.FileMode{0, fs.ModeSymlink}
	if IsDirectoryMarker(storedPath, size) {
		m.Mode, fileTypes = fs.ModeDir, []fs.FileMode{fs.ModeDir}
	} else if strings.HasSuffix(storedPath, LinkSuffix) {
		m.Mode = fs.ModeSymlink
	}
	// s3fs writes decimal. In the wrong base, the type bits match none of fileTypes.
	for _, base := range []int{8, 10} {
		bits, err := strconv.ParseUint(attributes[ModeKey], base, 16)
		for _, fileType := range fileTypes {
			if err == nil && bits&unixTypeMask == unixFileTypes[fileType] {
				m.Mode, m.HasMode = fileType|fs.FileMode(bits).Perm(), true
				return m
			}
		}
	}
	return m
}

// EncodeForSameContent returns a copy of stored with the known fields of m, for a file whose content does not change.
// Every other attribute stays, because it belongs to another interface.
func (m Metadata) EncodeForSameContent(stored map[string]string) map[string]string {
	attributes := make(map[string]string, len(stored)+3)
	maps.Copy(attributes, stored)
	if m.HasMode {
		attributes[ModeKey] = FormatMode(m.Mode)
	}
	if !m.ModTime.IsZero() {
		attributes[ModTimeKey] = FormatTime(m.ModTime)
	}
	return attributes
}

// EncodeForNewContent returns the attributes for a save to storedPath. stored has those of the replaced file, or is nil.
// They stay, except for those that describe the replaced content. A regular file without a content type gets that of its extension.
func (m Metadata) EncodeForNewContent(storedPath string, stored map[string]string) map[string]string {
	attributes := m.EncodeForSameContent(stored)
	for _, key := range digestKeys {
		delete(attributes, key)
	}
	if m.ModTime.IsZero() {
		delete(attributes, ModTimeKey)
	}
	// The extension does not determine the charset parameter.
	contentType, _, _ := strings.Cut(mime.TypeByExtension(path.Ext(storedPath)), ";")
	if attributes[ContentTypeKey] == "" && contentType != "" && m.Mode.IsRegular() {
		attributes[ContentTypeKey] = contentType
	}
	return attributes
}

// IsDirectoryMarker reports whether a stored file represents a directory.
func IsDirectoryMarker(storedPath string, size int64) bool {
	return size == 0 && strings.HasSuffix(storedPath, "/")
}

// GetStoredPath returns the path under which an entry of fileType is stored.
func GetStoredPath(name string, fileType fs.FileMode) string {
	switch fileType.Type() {
	case fs.ModeDir:
		return name + "/"
	case fs.ModeSymlink:
		return name + LinkSuffix
	default:
		return name
	}
}

// GetLocalName reverses GetStoredPath. A link that s3fs has stored has no suffix.
func GetLocalName(storedPath string, fileType fs.FileMode) string {
	return strings.TrimSuffix(storedPath, GetStoredPath("", fileType))
}

// FormatMode returns the value of ModeKey. rclone always reads octal, and s3fs does after a leading zero.
func FormatMode(mode fs.FileMode) string {
	return fmt.Sprintf("%#o", unixFileTypes[mode.Type()]|uint64(mode.Perm()))
}

// FormatTime returns decimal seconds, such as 1700000000.250000000.
func FormatTime(instant time.Time) string {
	seconds, nanoseconds := instant.Unix(), instant.Nanosecond()
	if seconds < 0 && nanoseconds > 0 {
		return fmt.Sprintf("-%d.%09d", -seconds-1, 1e9-nanoseconds)
	}
	return fmt.Sprintf("%d.%09d", seconds, nanoseconds)
}

// ParseTime reverses FormatTime, or returns the zero time.
func ParseTime(text string) time.Time {
	whole, fraction, _ := strings.Cut(text, ".")
	seconds, secondsErr := strconv.ParseInt(whole, 10, 64)
	nanoseconds, fractionErr := strconv.ParseUint((fraction + "000000000")[:9], 10, 32)
	switch {
	case secondsErr != nil || fractionErr != nil:
		return time.Time{}
	case strings.HasPrefix(whole, "-"):
		return time.Unix(seconds, -int64(nanoseconds))
	default:
		return time.Unix(seconds, int64(nanoseconds))
	}
}
