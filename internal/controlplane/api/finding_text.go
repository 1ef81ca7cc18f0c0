package api

import (
	"fmt"
	"slices"
	"strings"
)

// maxListedNames bounds the names in the description of one finding.
const maxListedNames = 10

// FormatNames returns a sorted list of bounded length.
func FormatNames(names []string) string {
	names = slices.Sorted(slices.Values(names))
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

// FormatCount takes a noun whose plural ends in an added "s".
func FormatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
