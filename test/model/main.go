// Command model checks the replication protocol at N=10, K=6, W=7. See README.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	scheduleCount = iota
	actionCount
	recoveryCount
	sixReplyRecoveryCount
	keptWithoutFragmentsCount
	decisionCount
	readCount
	finalRecoveryWaitCount
	blobLostToTwoFaultsCount
	threeHolderRebuildCount
	twoHolderWaitCount
	twoHolderRollbackCount
	transferCount
	machineLossCount
	machineLossInWindowCount
)

var statisticNames = [...]string{"schedules", "actions", "recoveries", "six_reply_recoveries", "kept_without_fragments",
	"decisions", "reads", "final_recovery_waits", "blobs_lost_to_two_faults",
	"three_holder_rebuilds", "two_holder_waits", "two_holder_rollbacks", "transfers", "machine_losses", "machine_losses_in_window"}

type statistics [len(statisticNames)]int64

type searchResult struct {
	statistics     statistics
	violationCount int
	seed           uint64   // seed of shortest
	shortest       []action // shortest minimized counterexample
}

// searchSchedules runs seeds from firstSeed until it has run scheduleLimit or found violationLimit violations.
func searchSchedules(v variant, firstSeed, scheduleLimit uint64, violationLimit, workerCount int) (result searchResult) {
	const chunkSize = 500
	var next atomic.Uint64
	var stopped atomic.Bool
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Add(1)
		go func() {
			defer workers.Done()
			s := newScheduler()
			for start := next.Add(chunkSize) - chunkSize; start < scheduleLimit && !stopped.Load(); start = next.Add(chunkSize) - chunkSize {
				for offset := start; offset < min(start+chunkSize, scheduleLimit) && !stopped.Load(); offset++ {
					if s.runSchedule(v, firstSeed+offset) == "" {
						continue
					}
					actions := minimizeSchedule(v, slices.Clone(s.actions))
					mutex.Lock()
					if result.shortest == nil || len(actions) < len(result.shortest) {
						result.shortest, result.seed = actions, firstSeed+offset
					}
					result.violationCount++
					stopped.Store(result.violationCount >= violationLimit)
					mutex.Unlock()
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for i, value := range s.cluster.statistics {
				result.statistics[i] += value
			}
		}()
	}
	workers.Wait()
	return result
}

func printResult(v variant, result searchResult, elapsed time.Duration) {
	fmt.Printf("== %s (amnesia=%t, replacements<=%d): %d violations in %d schedules, %.0f s\n",
		v.name, v.amnesia, v.replacements, result.violationCount, result.statistics[scheduleCount], elapsed.Seconds())
	if result.shortest == nil {
		for i, name := range statisticNames {
			fmt.Printf("   %s=%d\n", name, result.statistics[i])
		}
		return
	}
	c := replaySchedule(v, result.shortest, true)
	for _, line := range c.trace {
		fmt.Println("  ", line)
	}
	fmt.Printf("   VIOLATION %s\n", c.violation)
	v.rules = 0
	fmt.Printf("   seed %d; violation under the corrected rules: %q\n", result.seed, replaySchedule(v, result.shortest, false).violation)
}

func main() {
	pattern := flag.String("variant", ".", "regular expression that selects variants")
	scheduleLimit := flag.Uint64("schedules", 1_000_000, "maximum number of schedules for each variant")
	firstSeed := flag.Uint64("seed", 1, "first seed")
	violationLimit := flag.Int("violations", 1, "number of violations to minimize; the shortest is printed")
	workerCount := flag.Int("workers", 4, "number of threads")
	var modeOverride *inlineMode
	flag.Func("mode", "replace the inline mode of each variant: narrow-only, mixed or wide-only", func(value string) error {
		mode := inlineMode(slices.Index(inlineModeNames, value))
		if mode < 0 {
			return fmt.Errorf("expected one of %q, got %q", inlineModeNames, value)
		}
		modeOverride = &mode
		return nil
	})
	var pipelineDepths []int
	flag.Func("exhaustive", "run the exhaustive search; one digit for each ballot, its number of new batches, as in 211",
		func(value string) error {
			batchCount := 0
			for _, digit := range value {
				pipelineDepths = append(pipelineDepths, int(digit-'0'))
				if batchCount += int(digit - '0'); digit < '1' || batchCount > 7 {
					return fmt.Errorf("expected digits 1 to 7 with a sum of at most 7, got %q", value)
				}
			}
			return nil
		})
	flag.Parse()
	runtime.GOMAXPROCS(*workerCount)
	selector := regexp.MustCompile(*pattern)
	exitCode := 0
	for _, v := range variants {
		if !selector.MatchString(v.name) {
			continue
		}
		if modeOverride != nil {
			v.mode = *modeOverride
		}
		var violated bool
		start := time.Now()
		if pipelineDepths != nil {
			stateCount, violation := searchExhaustively(v, pipelineDepths, *workerCount)
			fmt.Printf("== %s: batches by ballot %v, %d states, %.0f s, violation: %q\n",
				v.name, pipelineDepths, stateCount, time.Since(start).Seconds(), violation)
			violated = violation != ""
		} else {
			result := searchSchedules(v, *firstSeed, *scheduleLimit, *violationLimit, *workerCount)
			printResult(v, result, time.Since(start))
			violated = result.violationCount > 0
		}
		if violated != v.expectsViolation() {
			fmt.Printf("   UNEXPECTED: violation=%t, expected %t\n", violated, v.expectsViolation())
			exitCode = 1
		}
	}
	os.Exit(exitCode)
}
