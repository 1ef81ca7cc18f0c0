package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

const modulePrefix = "github.com/picoleta/ostraka/"

// testPackage is a package that has tests.
type testPackage struct {
	directory string
	// hasClusters is set if its tests run processes with real timeouts.
	hasClusters bool
}

func listTestPackages(ctx context.Context) (packages []testPackage, err error) {
	const format = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.TestImports}} {{.XTestImports}}{{end}}"
	lines, err := readOutputLines(ctx, "go", "list", "-f", format, "./...")
	for _, line := range lines {
		importPath, imports, _ := strings.Cut(line, " ")
		hasClusters := strings.Contains(imports, "/clustertest") || strings.Contains(imports, "/test/harness")
		packages = append(packages, testPackage{strings.TrimPrefix(importPath, modulePrefix), hasClusters})
	}
	return packages, err
}

// listChangedPaths returns the files that differ from the last commit that this checkout shares with main.
func listChangedPaths(ctx context.Context) ([]string, error) {
	changed, err := readOutputLines(ctx, "git", "diff", "--name-only", "--merge-base", "main")
	if err != nil {
		return nil, err
	}
	untracked, err := readOutputLines(ctx, "git", "ls-files", "--others", "--exclude-standard")
	return append(changed, untracked...), err
}

func readOutputLines(ctx context.Context, program string, arguments ...string) ([]string, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", program, arguments[0], err)
	}
	return strings.FieldsFunc(string(output), func(character rune) bool { return character == '\n' }), nil
}
