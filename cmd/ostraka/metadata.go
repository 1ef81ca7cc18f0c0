package main

import (
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// A tree is stored in the form of rclone. The attributes are S3 user metadata, a symbolic link
// is a file with linkSuffix that holds the target, and a directory is an empty file whose path ends with a slash.
const (
	modTimeAttribute = "x-amz-meta-mtime"
	modeAttribute    = "x-amz-meta-mode"
	linkSuffix       = ".rclonelink"
)

var unixFileTypes = map[fs.FileMode]uint64{0: unix.S_IFREG, fs.ModeDir: unix.S_IFDIR, fs.ModeSymlink: unix.S_IFLNK}

// fileMetadata is what a round trip keeps. It has no owner, and no setuid, setgid or sticky bit.
type fileMetadata struct {
	// mode has the type, and if hasMode also the permissions.
	mode    fs.FileMode
	hasMode bool
	// modTime is zero if it is unknown.
	modTime time.Time
}

func makeMetadata(local *workingcopy.Local) fileMetadata {
	return fileMetadata{mode: local.Mode, hasMode: true, modTime: local.ModTime.GetTime()}
}

func (m fileMetadata) encodeAttributes() map[string]string {
	return map[string]string{
		modTimeAttribute: formatUnixTime(m.modTime),
		// rclone always reads octal, and s3fs does after a leading zero.
		modeAttribute: fmt.Sprintf("%#o", unixFileTypes[m.mode.Type()]|uint64(m.mode.Perm())),
	}
}

// decodeMetadata ignores malformed attributes, because any S3 client may set them.
func decodeMetadata(info *client.FileInfo) fileMetadata {
	m := fileMetadata{modTime: parseUnixTime(info.Attributes[modTimeAttribute])}
	fileTypes := []fs.FileMode{0, fs.ModeSymlink}
	if isDirectoryMarker(info) {
		m.mode, fileTypes = fs.ModeDir, []fs.FileMode{fs.ModeDir}
	} else if strings.HasSuffix(info.Path, linkSuffix) {
		m.mode = fs.ModeSymlink
	}
	// s3fs writes decimal. In the wrong base, the type bits match none of fileTypes.
	for _, base := range []int{8, 10} {
		bits, err := strconv.ParseUint(info.Attributes[modeAttribute], base, 16)
		for _, fileType := range fileTypes {
			if err == nil && bits&unix.S_IFMT == unixFileTypes[fileType] {
				m.mode, m.hasMode = fileType|fs.FileMode(bits).Perm(), true
				return m
			}
		}
	}
	return m
}

func isDirectoryMarker(info *client.FileInfo) bool {
	return info.Size == 0 && strings.HasSuffix(info.Path, "/")
}

// formatUnixTime returns decimal seconds, such as 1700000000.250000000.
func formatUnixTime(instant time.Time) string {
	seconds, nanoseconds := instant.Unix(), instant.Nanosecond()
	if seconds < 0 && nanoseconds > 0 {
		return fmt.Sprintf("-%d.%09d", -seconds-1, 1e9-nanoseconds)
	}
	return fmt.Sprintf("%d.%09d", seconds, nanoseconds)
}

// parseUnixTime reverses formatUnixTime, or returns the zero time.
func parseUnixTime(text string) time.Time {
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

// getLocalName returns the name under which a download creates path.
func getLocalName(path string, metadata fileMetadata) string {
	if metadata.mode.Type() == fs.ModeSymlink {
		return strings.TrimSuffix(path, linkSuffix)
	}
	return path
}
