package layers

import (
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testSupportPart = "internal/testing"

// partTable maps the directory of each part of the system to the directories that it may import from, itself included.
type partTable map[string][]string

func readPartTable(t *testing.T) partTable {
	table := partTable{}
	for _, cells := range readTable(t, "| Directory | Part | Imports from |") {
		part := parseDirectories(t, cells[0])[0]
		table[part] = append(parseDirectories(t, cells[2]), part)
	}
	return table
}

func isWithin(directory, parent string) bool {
	return strings.HasPrefix(directory+"/", parent+"/")
}

// getPart returns the top-level directory of a package, or the one below internal/.
func getPart(directory string) string {
	names := strings.Split(directory, "/")
	if names[0] == "internal" {
		return path.Join(names[:2]...)
	}
	return names[0]
}

func TestEachDirectoryIsADocumentedPart(t *testing.T) {
	table := readPartTable(t)
	entries, err := fs.ReadDir(repository, "internal")
	require.NoError(t, err)
	for _, entry := range entries {
		assert.Contains(t, table, "internal/"+entry.Name())
	}
}

func TestPartsImportOnlyTheirDocumentedDependencies(t *testing.T) {
	table := readPartTable(t)
	isUsed := map[[2]string]bool{}
	for name, file := range parseSourceFiles(t) {
		part := getPart(name)
		for _, imported := range listImports(file) {
			directory, isInModule := strings.CutPrefix(imported, modulePrefix)
			if !isInModule || part == testSupportPart {
				continue
			}
			index := slices.IndexFunc(table[part], func(parent string) bool { return isWithin(directory, parent) })
			if assert.GreaterOrEqual(t, index, 0, "%s imports %s, but %s imports only from %v", name, directory, part, table[part]) {
				isUsed[[2]string{part, table[part][index]}] = true
			}
		}
	}
	for part, dependencies := range table {
		for _, dependency := range dependencies {
			assert.True(t, dependency == part || isUsed[[2]string{part, dependency}], "%s no longer imports from %s", part, dependency)
		}
	}
}
