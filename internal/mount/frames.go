//go:build linux

package mount

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/picoleta/ostraka/internal/base/erasure"
)

const (
	prefetchedFrameCount = 2
	// maxPrefetchedFrameBytes leaves the remainder of a larger frame to the read-ahead within the file.
	maxPrefetchedFrameBytes = 24 << 20
	// maxSequenceCount bounds the sequences of one directory that are followed at a time, such as the passes of a render.
	maxSequenceCount = 16
)

// frameNamePattern finds the last number of a name, and prefers one before its extension.
var frameNamePattern = regexp.MustCompile(`^(.*?)(\d{1,18})(\D*?(?:\.[[:alpha:]]\w*)?)$`)

// makeNextFrameName returns an empty string if name has no number.
func makeNextFrameName(name string) string {
	parts := frameNamePattern.FindStringSubmatch(name)
	if parts == nil {
		return ""
	}
	number, _ := strconv.ParseUint(parts[2], 10, 64) // The pattern bounds it.
	return fmt.Sprintf("%s%0*d%s", parts[1], len(parts[2]), number+1, parts[3])
}

// recordFrameOpen starts to fetch the next frames if n follows a frame that was opened before. The caller holds the mutex.
func (f *fileSystem) recordFrameOpen(n *node) {
	if n.Entry.Size <= erasure.InlineLimit {
		return
	}
	directory, nextName := n.getParent(), makeNextFrameName(n.Name)
	if nextName == "" {
		return
	}
	if directory.nextFrameNames[n.Name] {
		delete(directory.nextFrameNames, n.Name)
		go f.prefetchFrames(directory, nextName)
	} else if directory.nextFrameNames == nil || len(directory.nextFrameNames) >= maxSequenceCount {
		directory.nextFrameNames = map[string]bool{}
	}
	directory.nextFrameNames[nextName] = true
}

func (f *fileSystem) prefetchFrames(directory *node, name string) {
	for range prefetchedFrameCount {
		frame, err := directory.ReadName(f.lifetime, name, false)
		if err != nil || !frame.IsPresent() || !f.cache.HasSpaceForReadAhead() {
			return
		}
		if !frame.Content.PrefetchWhenIdle(maxPrefetchedFrameBytes) {
			return
		}
		name = makeNextFrameName(name)
	}
}
