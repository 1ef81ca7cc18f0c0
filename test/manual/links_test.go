package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	repository       = os.DirFS("../..")
	codeBlockPattern = regexp.MustCompile("(?s)```.*?```")
	// linkPattern matches the path and the anchor of a relative link, which has no colon.
	linkPattern        = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]+))?(?: "[^"]*")?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

func readProse(t *testing.T, page string) string {
	text, err := fs.ReadFile(repository, page)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(text), "")
}

func listPages(t *testing.T, patterns ...string) (pages []string) {
	for _, pattern := range patterns {
		matches, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		pages = append(pages, matches...)
	}
	return pages
}

func listAnchors(t *testing.T, page string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// The journal's entries are not rewritten, so their links may be outdated.
func TestEachLinkHasATarget(t *testing.T) {
	for _, page := range listPages(t, "*.md", "docs/*.md", "journal/README.md", "journal/*/README.md") {
		for _, match := range linkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
			target, anchor := page, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(page), match[1])
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.Contains(listAnchors(t, target), anchor) {
				t.Errorf("%s: %s has no heading for the anchor %q", page, target, anchor)
			}
		}
	}
}

func TestJournalIndexesEachEntry(t *testing.T) {
	for _, entry := range listPages(t, "journal/*.md", "journal/*/*.md") {
		index := path.Join(path.Dir(entry), "README.md")
		if entry != index && !strings.Contains(readProse(t, index), "]("+path.Base(entry)+")") {
			t.Errorf("%s has no link to %s", index, entry)
		}
	}
}
