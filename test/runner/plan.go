package main

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	faultsDirectory     = "test/faults"
	knownBugsDirectory  = "test/knownbugs"
	mutantsDirectory    = "test/mutants"
	saturationDirectory = "test/saturation"
	// One cluster of the fault test needs these cores, without and with -race.
	faultClusterCores, instrumentedFaultClusterCores = 3, 7
	// Other tests put the same kinds of load on instrumented servers as these do.
	testsWithoutRace = "^(TestBenchFindsNoWrongAnswerOn30Nodes|TestPromisesHold(DuringOperatorProcedures|OnTwoDevices|UnderOverload)" +
		"|TestMountsKeepSavesAfterLeasesExpire)$"
)

var (
	// clocklessPattern matches the simulator and the models, which only compute.
	clocklessPattern = regexp.MustCompile(`^(internal/testing/sim|test/model(/.*)?|test/mutants)$`)
	// simulatedPattern matches the files that the simulator and the models run.
	simulatedPattern = regexp.MustCompile(`^(internal/(base|replication|node|engine/(deadline|router|staging)|testing)|test/model)/`)
	// The tests of the first four packages use one goroutine, and the clients of the others are external programs.
	withoutRacePattern = regexp.MustCompile(
		`^(internal/(node/(gc|repair)|replication/history|controlplane/placement)|test/(browser|s3clients))$`)

	// expectedSeconds has the packages that take longest without -race.
	expectedSeconds = map[string]int{
		faultsDirectory: 150, "test/mount": 150, "test/s3clients": 100, "test/space": 90, "test/upgrade": 70, "test/controllers": 60,
		"test/cli": 50, "test/stores": 50, "test/membership": 50, "internal/controlplane/server": 50, "internal/gateway": 50, "client": 40,
		"test/saves": 40,
	}
	// checkedDirectories are the packages with clusters that each pre-merge check runs. They cover the paths of saves, opens and repair.
	checkedDirectories = []string{"client", "internal/gateway", knownBugsDirectory, "test/repair", "test/saves", "test/uploads"}
	// dependentDirectories names the further packages with clusters that a change below a path is likely to break.
	dependentDirectories = map[string][]string{
		"cmd/":                   {"test/cli", "test/deployment"},
		"internal/controlplane/": {"internal/controlplane/server", "test/access", "test/controllers", "test/membership", "test/status"},
		"internal/engine/":       {"internal/engine"},
		"internal/filesync/":     {"internal/filesync", "test/cli"},
		"internal/mount/":        {"test/mount", "test/farms"},
		"internal/node/":         {"test/membership", "test/space", "test/stores"},
		"internal/replication/":  {"test/upgrade"},
		"internal/transport/":    {"test/status"},
	}

	lintJob = job{name: "linters", command: []string{"scripts/lint.sh"}, environment: []string{"GOGC=200"}}
)

// planner divides the test packages into jobs.
type planner struct {
	packages      []testPackage
	coreCount     int
	testArguments []string
}

// planTests has every package, without the race detector.
func (p planner) planTests() []job {
	return p.planPackages(false, func(testPackage) bool { return true })
}

// planRaceTests has the packages with concurrent code.
func (p planner) planRaceTests() []job {
	return p.planPackages(true, func(tested testPackage) bool {
		return hasRaceTests(tested) && (tested.directory != faultsDirectory || p.countInstrumentedFaultClusters() > 0)
	})
}

// planKnownBugs has the expected failures. Their scripts exhaust resources, so nothing runs beside them.
func (p planner) planKnownBugs() []job {
	j := p.newTestJob("expected failures", false, []string{knownBugsDirectory}, "-v", "-timeout=0", fmt.Sprint("-parallel=", p.coreCount/2+1))
	j.environment, j.coreCount = []string{"OSTRAKA_KNOWN_BUGS=" + cmp.Or(os.Getenv("OSTRAKA_KNOWN_BUGS"), "report")}, p.coreCount
	return []job{j}
}

// planCheck has the linters, the unit tests, and those simulations, packages with clusters and mutants that changedPaths concern.
func (p planner) planCheck(changedPaths []string) []job {
	isChanged := func(tested testPackage) bool {
		return slices.ContainsFunc(changedPaths, func(changed string) bool { return path.Dir(changed) == tested.directory })
	}
	selected := slices.Clone(checkedDirectories)
	for prefix, directories := range dependentDirectories {
		if slices.ContainsFunc(changedPaths, func(changed string) bool { return strings.HasPrefix(changed, prefix) }) {
			selected = append(selected, directories...)
		}
	}
	tests := p.planPackages(false, func(tested testPackage) bool {
		if clocklessPattern.MatchString(tested.directory) {
			return tested.directory != mutantsDirectory && slices.ContainsFunc(changedPaths, simulatedPattern.MatchString)
		}
		return !tested.hasClusters || isChanged(tested) || slices.Contains(selected, tested.directory)
	})
	raceTests := p.planPackages(true, func(tested testPackage) bool {
		return !tested.hasClusters && isChanged(tested) && hasRaceTests(tested)
	})
	mutants := p.newTestJob(mutantsDirectory, false, []string{mutantsDirectory}, fmt.Sprint("-parallel=", p.countParallelTests()))
	// An empty value would select all mutants.
	mutants.command = append(mutants.command, "-changed-paths=,"+strings.Join(changedPaths, ","))
	return slices.Concat(tests, raceTests, []job{mutants, lintJob})
}

func hasRaceTests(tested testPackage) bool {
	return !clocklessPattern.MatchString(tested.directory) && !withoutRacePattern.MatchString(tested.directory)
}

// planPackages returns one job for each selected package with clusters, one for the unit tests, and one for the clockless packages.
func (p planner) planPackages(hasRace bool, isSelected func(testPackage) bool) (jobs []job) {
	var unitDirectories, clocklessDirectories []string
	for _, tested := range p.packages {
		switch {
		case !isSelected(tested):
		case clocklessPattern.MatchString(tested.directory):
			clocklessDirectories = append(clocklessDirectories, tested.directory)
		case tested.hasClusters:
			jobs = append(jobs, p.newClusterJob(tested.directory, hasRace))
		default:
			unitDirectories = append(unitDirectories, tested.directory)
		}
	}
	if len(unitDirectories) > 0 {
		units := p.newTestJob("unit tests", hasRace, unitDirectories, fmt.Sprint("-p=", p.countParallelTests()))
		units.coreCount, units.expectedSeconds = min(len(unitDirectories), p.countParallelTests()), 200
		jobs = append(jobs, units)
	}
	if len(clocklessDirectories) > 0 {
		jobs = append(jobs, p.newTestJob("simulator and models", hasRace, clocklessDirectories))
	}
	return jobs
}

// newClusterJob reserves half a core for each cluster, and two thirds with -race. Those are means, because most tests wait.
func (p planner) newClusterJob(directory string, hasRace bool) job {
	clusterCount, seconds := p.countParallelTests(), expectedSeconds[directory]
	coreCount := (clusterCount + 1) / 2
	if hasRace {
		coreCount, seconds = (2*clusterCount+2)/3, seconds*3/2
	}
	switch {
	case directory == faultsDirectory && hasRace:
		// It requires answers within the product's own timeouts, so it runs last, when the clockless jobs have ended.
		clusterCount, seconds = p.countInstrumentedFaultClusters(), -1
		coreCount = clusterCount * (instrumentedFaultClusterCores + 2)
	case directory == faultsDirectory:
		coreCount = clusterCount * faultClusterCores
	case directory == saturationDirectory:
		coreCount = clusterCount + 2
	}
	j := p.newTestJob(directory, hasRace, []string{directory}, fmt.Sprint("-parallel=", clusterCount))
	j.coreCount, j.expectedSeconds = coreCount, seconds
	return j
}

// newTestJob leaves go vet to the linters. The timeout applies to a whole package, and detects a hang.
func (p planner) newTestJob(name string, hasRace bool, directories []string, flags ...string) job {
	command := append([]string{"go", "test", "-vet=off", "-timeout=25m"}, flags...)
	if hasRace {
		name, command = name+" with -race", append(command, "-race", "-skip="+testsWithoutRace)
	}
	command = append(command, p.testArguments...)
	for _, directory := range directories {
		command = append(command, "./"+directory)
	}
	return job{name: name, command: command}
}

// countParallelTests replaces the default of `go test`, which would start one cluster of 14 processes for each core.
func (p planner) countParallelTests() int { return p.coreCount/8 + 2 }

// countInstrumentedFaultClusters is 0 below 8 cores, where the fault test runs only without -race.
func (p planner) countInstrumentedFaultClusters() int { return (p.coreCount + 8) / 16 }
