// Package frames detects programs that open numbered files in sequence, and fetches the next ones ahead.
package frames

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/content"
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

// Sequences belongs to one directory. The zero value is ready, and it is not safe for concurrent use.
type Sequences struct {
	// nextNames would continue a numbered sequence of opens.
	nextNames map[string]bool
}

// RecordOpen starts to fetch the next frames into cache if name follows a frame that was opened before.
// findContent runs on another goroutine, and returns nil unless it finds a file with that name.
func (s *Sequences) RecordOpen(name string, size int64, cache *content.Cache, findContent func(name string) *content.Version) {
	if size <= erasure.InlineLimit {
		return
	}
	nextName := makeNextFrameName(name)
	if nextName == "" {
		return
	}
	if s.nextNames[name] {
		delete(s.nextNames, name)
		go prefetchFrames(nextName, cache, findContent)
	} else if s.nextNames == nil || len(s.nextNames) >= maxSequenceCount {
		s.nextNames = map[string]bool{}
	}
	s.nextNames[nextName] = true
}

func prefetchFrames(name string, cache *content.Cache, findContent func(name string) *content.Version) {
	for range prefetchedFrameCount {
		frame := findContent(name)
		if frame == nil || !cache.HasSpaceForReadAhead() || !frame.PrefetchWhenIdle(maxPrefetchedFrameBytes) {
			return
		}
		name = makeNextFrameName(name)
	}
}
