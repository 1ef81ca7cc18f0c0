//go:build linux

package edits

import (
	"fmt"
	"path"
	"strings"
	"time"
	"unicode"

	"github.com/picoleta/ostraka/internal/mount/tree"
)

const (
	// timeLayout has no colon, which Windows and macOS clients of a share cannot use.
	timeLayout         = "20060102T150405Z"
	maxAuthorLength    = 32
	maxExtensionLength = 32
	maxConflictNames   = 1000
	// PartialPrefix precedes the author in the name of a copy that has only the changed ranges.
	PartialPrefix = "partial-"
)

// makeConflictName returns NAME.conflict-AUTHOR-TIME.EXTENSION, with index after the time from 2 on. It shortens NAME to fit.
func makeConflictName(name, author string, now time.Time, index int) string {
	extension := path.Ext(name)
	if extension == name || len(extension) > maxExtensionLength {
		extension = ""
	}
	author = strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) || character == '-' {
			return character
		}
		return '_'
	}, author)
	suffix := ".conflict-" + truncateText(author, maxAuthorLength) + "-" + now.UTC().Format(timeLayout)
	if index > 1 {
		suffix += fmt.Sprintf("-%d", index)
	}
	return truncateText(strings.TrimSuffix(name, extension), tree.MaxNameLength-len(suffix)-len(extension)) + suffix + extension
}

func truncateText(text string, maxLength int) string {
	if len(text) <= maxLength {
		return text
	}
	return strings.ToValidUTF8(text[:maxLength], "")
}

// CreateConflictCopy calls create with conflict names for name until one is not taken.
func CreateConflictCopy(name, author string, create func(copyName string) error) (copyName string, err error) {
	for index := 1; index <= maxConflictNames; index++ {
		copyName = makeConflictName(name, author, time.Now(), index)
		if err = create(copyName); !tree.IsNameTaken(err) {
			break
		}
	}
	return copyName, err
}
