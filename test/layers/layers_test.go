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
	// controlStateMachines are in a higher layer than the others, because they share their types with the API.
	controlStateMachines = []string{"internal/controlplane/recovery", "internal/controlplane/membership"}
	// ioPackages, and the packages below them, are those of the standard library that reach the operating system.
	ioPackages = []string{"os", "net", "syscall", "io/fs", "io/ioutil", "path/filepath", "crypto/rand", "crypto/tls", "database", "plugin"}
	// pureModules are the dependencies that only compute.
	pureModules = []string{"github.com/google/btree", "github.com/klauspost/reedsolomon", "github.com/zeebo/xxh3"}
)

// layer is a row of the table. The first has rowIndex 0, and holds the test support.
type layer struct {
	name     string
	rowIndex int
}

// layerTable maps the directory of a package to its layer.
type layerTable map[string]layer

// readTable returns the cells of each row of the table in docs/architecture.md that has header.
func readTable(t *testing.T, header string) (rows [][]string) {
	document, err := fs.ReadFile(repository, "docs/architecture.md")
	require.NoError(t, err)
	_, table, isFound := strings.Cut(string(document), header+"\n")
	require.True(t, isFound, "docs/architecture.md has no table with the header %q", header)
	table, _, _ = strings.Cut(table, "\n\n")
	for _, row := range strings.Split(table, "\n")[1:] {
		rows = append(rows, strings.Split(row, "|")[1:])
	}
	return rows
}

// parseDirectories returns the directories that a cell names, relative to the repository.
func parseDirectories(t *testing.T, cell string) (directories []string) {
	for _, match := range packageNamePattern.FindAllStringSubmatch(cell, -1) {
		directory := path.Clean(match[1])
		if !isWithin(directory, "client") && !isWithin(directory, "cmd") {
			directory = "internal/" + directory
		}
		require.DirExists(t, "../../"+directory)
		directories = append(directories, directory)
	}
	return directories
}

func readLayerTable(t *testing.T) layerTable {
	table := layerTable{}
	for rowIndex, cells := range readTable(t, "| Layer | Packages |") {
		for _, directory := range parseDirectories(t, cells[1]) {
			table[directory] = layer{strings.TrimSpace(cells[0]), rowIndex}
		}
	}
	return table
}

func (table layerTable) findLayer(directory string) (layer, bool) {
	if isWithin(directory, testSupportPart) {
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
			if path.Base(name) == "testdata" {
				return fs.SkipDir
			}
			if err == nil && strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
				files[name], err = parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.SkipObjectResolution)
			}
			return err
		}))
	}
	return files
}

func listImports(file *ast.File) (paths []string) {
	for _, specification := range file.Imports {
		paths = append(paths, strings.Trim(specification.Path.Value, `"`))
	}
	return paths
}

func TestPackagesImportNoHigherLayer(t *testing.T) {
	table := readLayerTable(t)
	for name, file := range parseSourceFiles(t) {
		own, isListed := table.findLayer(path.Dir(name))
		require.True(t, isListed, "docs/architecture.md has no layer for %s", path.Dir(name))
		for _, importPath := range listImports(file) {
			if directory, isInModule := strings.CutPrefix(importPath, modulePrefix); isInModule {
				imported, isListed := table.findLayer(directory)
				assert.True(t, isListed && imported.rowIndex >= own.rowIndex,
					"%s, in layer %q, imports %s, in layer %q", name, own.name, directory, imported.name)
			}
		}
	}
}

func TestStateMachinesStartNoGoroutineAndReadNoClock(t *testing.T) {
	table, fileCount := readLayerTable(t), 0
	for name, file := range parseSourceFiles(t) {
		if table[path.Dir(name)].name != stateMachineLayer && !slices.Contains(controlStateMachines, path.Dir(name)) {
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

// With TestPackagesImportNoHigherLayer, this also excludes indirect imports.
func TestReplicationAndStateMachinesImportNoIOPackage(t *testing.T) {
	table := readLayerTable(t)
	stateMachineRow := table["internal/replication/replica"]
	require.Equal(t, stateMachineLayer, stateMachineRow.name)
	for name, file := range parseSourceFiles(t) {
		if table[path.Dir(name)].rowIndex < stateMachineRow.rowIndex {
			assert.False(t, isWithin(name, "internal/replication"), "%s is above the layer %q", name, stateMachineLayer)
			continue
		}
		for _, imported := range listImports(file) {
			assert.False(t, mayPerformIO(imported), "%s imports %s", name, imported)
		}
	}
}

func mayPerformIO(importPath string) bool {
	isParent := func(parent string) bool { return isWithin(importPath, parent) }
	isStandard := !strings.Contains(importPath, ".")
	if isStandard {
		return slices.ContainsFunc(ioPackages, isParent)
	}
	return !strings.HasPrefix(importPath, modulePrefix) && !slices.ContainsFunc(pureModules, isParent)
}
