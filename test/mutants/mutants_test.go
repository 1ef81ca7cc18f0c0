//go:build !race

package mutants

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const simulatorTest = "TestSchedules"

var surveyScheduleCount = flag.Int("survey-schedules", 0,
	"run up to this many schedules of the simulator on every mutant, and report the first violation")

var changedPaths = flag.String("changed-paths", "",
	"run only the mutants that edit one of these comma-separated files, or that a changed catalog declares")

// mutant is a defect, with the test that detects it: simulatorTest, one of package coordinator,
// or DIRECTORY.TEST for any other package, such as "internal/node/node.TestName".
type mutant struct {
	name, detectedBy string
	edits            []edit
}

// edit replaces the only occurrence of original in a file below internal/.
type edit struct{ path, original, replacement string }

// mutants has the entries of every catalog file.
var mutants []mutant

// catalogNames has the file that declares each mutant, by the mutant's name.
var catalogNames = map[string]string{}

// registerMutants has a result so that a catalog file can call it in a declaration.
func registerMutants(catalog []mutant) []mutant { //nolint:unparam // A declaration needs a value.
	_, catalogPath, _, _ := runtime.Caller(1)
	for _, m := range catalog {
		catalogNames[m.name] = filepath.Base(catalogPath)
	}
	mutants = append(mutants, catalog...)
	return mutants
}

// locateTest returns the package and the function that a value of mutant.detectedBy names.
func locateTest(detectedBy string) (testedPackage, testName string) {
	if directory, name, hasDirectory := strings.Cut(detectedBy, "."); hasDirectory {
		return "./" + directory, name
	}
	if detectedBy == simulatorTest {
		return "./internal/testing/sim", detectedBy
	}
	return "./internal/replication/coordinator", detectedBy
}

// isSelected applies the flag -changed-paths.
func (m mutant) isSelected() bool {
	paths := strings.Split(*changedPaths, ",")
	return *changedPaths == "" || slices.Contains(paths, "test/mutants/"+catalogNames[m.name]) ||
		slices.ContainsFunc(m.edits, func(e edit) bool { return slices.Contains(paths, filepath.Join("internal", e.path)) })
}

func TestEveryMutantIsDetected(t *testing.T) {
	for _, m := range mutants {
		if !m.isSelected() {
			continue
		}
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output := runTest(t, m, m.detectedBy)
			_, testName := locateTest(m.detectedBy)
			require.Contains(t, output, "--- FAIL: "+testName+" ", "the mutant survives, or does not compile")
		})
	}
}

// TestSurveySimulator measures how many schedules the simulator alone needs for each mutant.
func TestSurveySimulator(t *testing.T) {
	if *surveyScheduleCount == 0 {
		t.Skip("needs -survey-schedules")
	}
	violationPattern := regexp.MustCompile(`seed \d+, at .*`)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			output := runTest(t, m, simulatorTest, "-schedules", strconv.Itoa(*surveyScheduleCount))
			require.NotContains(t, output, "[build failed]")
			t.Logf("%s: %s", m.name, cmp.Or(violationPattern.FindString(output), "no violation"))
		})
	}
}

// runTest returns the output of one test of the mutated code.
func runTest(t *testing.T, m mutant, detectedBy string, testFlags ...string) string {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	testedPackage, testName := locateTest(detectedBy)
	if testName == simulatorTest {
		// A mutant that only leaves a branch unreached is not detected.
		testFlags = append(testFlags, "-require-coverage=false")
	}
	arguments := []string{
		"test", "-count=1", "-vet=off", "-timeout=0", "-overlay", writeOverlay(t, root, m), testedPackage, "-run", "^" + testName + "$",
	}
	command := exec.CommandContext(t.Context(), "go", append(arguments, testFlags...)...)
	command.Dir = root
	output, err := command.CombinedOutput()
	if _, hasRun := errors.AsType[*exec.ExitError](err); !hasRun {
		require.NoError(t, err)
	}
	return string(output)
}

// writeOverlay returns the path of the mutant's overlay file.
func writeOverlay(t *testing.T, root string, m mutant) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for i, e := range m.edits {
		path := filepath.Join(root, "internal", e.path)
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), e.original), "the mutant no longer applies: occurrences of %q in %s",
			e.original, e.path)
		replacements[path] = filepath.Join(directory, strconv.Itoa(i)+".go")
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), e.original, e.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
