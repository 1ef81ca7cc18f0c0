package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	modulePrefix      = "github.com/picoleta/ostraka/"
	stateMachineLayer = "State machines"
)

var (
	repository         = os.DirFS("../..")
	packageNamePattern = regexp.MustCompile("`([a-z0-9/]+)`")
	// clockFunctions are those of package time that read or wait for the real clock.
	clockFunctions = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
)

// layer is a row of the table. The first has rowIndex 0, and holds the test support.
type layer struct {
	name     string
	rowIndex int
}

// layerTable maps the directory of a package to its layer.
type layerTable map[string]layer

func readLayerTable(t *testing.T) layerTable {
	document, err := fs.ReadFile(repository, "docs/architecture.md")
	require.NoError(t, err)
	_, rows, isFound := strings.Cut(string(document), "| Layer | Packages |\n|---|---|\n")
	require.True(t, isFound, "docs/architecture.md has no table of layers")
	rows, _, _ = strings.Cut(rows, "\n\n")
	table := layerTable{}
	for rowIndex, row := range strings.Split(rows, "\n") {
		cells := strings.Split(row, "|")
		for _, match := range packageNamePattern.FindAllStringSubmatch(cells[2], -1) {
			directory := match[1]
			if directory != "client" && !strings.HasPrefix(directory, "cmd/") {
				directory = "internal/" + directory
			}
			require.DirExists(t, "../../"+directory)
			table[directory] = layer{strings.TrimSpace(cells[1]), rowIndex}
		}
	}
	return table
}

func (table layerTable) findLayer(directory string) (layer, bool) {
	if strings.HasPrefix(directory, "internal/testing/") {
		return table["internal/testing/sim"], true
	}
	found, isListed := table[directory]
	return found, isListed
}

// parseSourceFiles returns the product's files for all platforms, without the tests, by path.
func parseSourceFiles(t *testing.T) map[string]*ast.File {
	files := map[string]*ast.File{}
	for _, root := range []string{"client", "cmd", "internal"} {
		require.NoError(t, fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
				files[name], err = parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.SkipObjectResolution)
			}
			return err
		}))
	}
	return files
}

func TestPackagesImportNoHigherLayer(t *testing.T) {
	table := readLayerTable(t)
	for name, file := range parseSourceFiles(t) {
		own, isListed := table.findLayer(path.Dir(name))
		require.True(t, isListed, "docs/architecture.md has no layer for %s", path.Dir(name))
		for _, specification := range file.Imports {
			if directory, isInModule := strings.CutPrefix(strings.Trim(specification.Path.Value, `"`), modulePrefix); isInModule {
				imported, isListed := table.findLayer(directory)
				assert.True(t, isListed && imported.rowIndex >= own.rowIndex, "%s, in layer %q, imports %s, in layer %q", name, own.name, directory, imported.name)
			}
		}
	}
}

func TestStateMachinesStartNoGoroutineAndReadNoClock(t *testing.T) {
	table, fileCount := readLayerTable(t), 0
	for name, file := range parseSourceFiles(t) {
		if table[path.Dir(name)].name != stateMachineLayer {
			continue
		}
		fileCount++
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s has a go statement", name)
			case *ast.SelectorExpr:
				// WaitGroup.Go and errgroup.Group.Go start a goroutine too.
				assert.NotEqual(t, "Go", node.Sel.Name, "%s calls a method that starts a goroutine", name)
				if qualifier, isName := node.X.(*ast.Ident); isName && qualifier.Name == "time" && slices.Contains(clockFunctions, node.Sel.Name) {
					t.Errorf("%s uses time.%s", name, node.Sel.Name)
				}
			}
		}
	}
	require.Positive(t, fileCount, "the table has no layer %q", stateMachineLayer)
}
