// Command runner runs the project's tests, as many at once as the machine's cores allow.
//
//	runner SET [GO_TEST_ARGUMENT...]
//
// The sets are described in docs/development.md. The scripts test.sh and check.sh start it in the repository's root.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := runSet(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func runSet(ctx context.Context, arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("usage: runner all|ci|changed|known-bugs [GO_TEST_ARGUMENT...]")
	}
	packages, err := listTestPackages(ctx)
	if err != nil {
		return err
	}
	p := planner{packages: packages, coreCount: runtime.NumCPU(), testArguments: arguments[1:]}
	var stages [][]job
	switch set := arguments[0]; {
	case set == "all" && slices.Contains(p.testArguments, "-race"):
		stages = [][]job{p.planRaceTests()}
	case set == "all":
		stages = [][]job{p.planTests(), p.planKnownBugs()}
	case set == "ci":
		stages = [][]job{slices.Concat(p.planRaceTests(), p.planTests(), []job{lintJob}), p.planKnownBugs()}
	case set == "known-bugs":
		stages = [][]job{p.planKnownBugs()}
	case set == "changed":
		paths, err := listChangedPaths(ctx)
		if err != nil {
			return err
		}
		stages = [][]job{p.planCheck(paths)}
	default:
		return fmt.Errorf("the test set %q is unknown", set)
	}
	// The directory is the same for all checkouts, so that their clusters share the machine.
	pool, err := newCorePool(filepath.Join(os.TempDir(), fmt.Sprint("ostraka-cores-", os.Getuid())), countClusterCores(p.coreCount))
	if err != nil {
		return err
	}
	for _, jobs := range stages {
		err = errors.Join(err, runJobs(ctx, pool, jobs, os.Stdout))
	}
	return err
}

// countClusterCores leaves a quarter of the cores for bursts, such as the start of a cluster.
func countClusterCores(coreCount int) int { return max(1, coreCount*3/4) }
