// Command mountbenchmark times editing and rendering workloads on several mounts of any file system, and checks every byte.
//
//	mountbenchmark [flags] FIRST_MOUNT SECOND_MOUNT [MOUNT...]
//
// Most jobs write through FIRST_MOUNT, and read through SECOND_MOUNT. It prints one line for each job, and deletes nothing.
// The exit status is 1 after an I/O error or a content mismatch, except in the studio mix, which counts them.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

var (
	workloadNames = flag.String("workloads", "saves,opens,frames,streams", "`list` of those, and of farm, studio, studio-open, playback")
	jobDuration   = flag.Duration("duration", 3*time.Second, "duration of each job that has no fixed count")
	arrivalRate   = flag.Float64("rate", 500, "operations per second of studio-open")
	cacheDelay    = flag.Duration("cache-delay", 0, "untimed pause between writes and their reads through another mount")
	faultCommand  = flag.String("fault-command", "", "shell `command` that runs 1 s after the start of studio-open or playback")
)

var workloads = map[string]func(mountList){
	"saves": runSaves, "opens": runOpens, "frames": runFrames, "streams": runStreams, "farm": runFarm,
	"studio": runClosedStudioMix, "studio-open": runOpenStudioMix, "playback": runPlayback,
}

// mountList has the working directory on each mount.
type mountList []string

// createDirectory returns once each mount shows the directory.
func (mounts mountList) createDirectory(name string) {
	requireSuccess("setup", os.MkdirAll(filepath.Join(mounts[0], name), 0o755))
	for _, root := range mounts[1:] {
		waitForPath(filepath.Join(root, name))
	}
}

// waitForPath is for file systems that show another mount's changes late.
func waitForPath(path string) {
	_, err := os.Stat(path)
	for deadline := time.Now().Add(10 * time.Second); err != nil && time.Now().Before(deadline); _, err = os.Stat(path) {
		time.Sleep(10 * time.Millisecond)
	}
	requireSuccess("setup", err)
}

// waitForCaches outlasts the attribute caches of file systems whose opens may show an earlier version.
func waitForCaches() { time.Sleep(*cacheDelay) }

func requireSuccess(step string, err error) {
	if err != nil {
		log.Fatalf("%s FAILED: %v", step, err)
	}
}

// startFault returns a function that waits for the end of -fault-command.
func startFault() (waitForFault func()) {
	done := make(chan error)
	time.AfterFunc(time.Second, func() { done <- exec.Command("sh", "-ec", *faultCommand).Run() })
	return func() { requireSuccess("-fault-command", <-done) }
}

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() < 2 || *jobDuration < 10*time.Millisecond || *arrivalRate <= 0 {
		log.Fatal("usage: mountbenchmark [flags] MOUNT MOUNT...; -duration must be at least 10ms, and -rate positive")
	}
	for name := range strings.SplitSeq(*workloadNames, ",") {
		if workloads[name] == nil {
			log.Fatalf("-workloads has the unknown name %q", name)
		}
		var mounts mountList
		directory := fmt.Sprint(name, "-", time.Now().UnixNano())
		for _, root := range flag.Args() {
			mounts = append(mounts, filepath.Join(root, directory))
		}
		workloads[name](mounts)
	}
}
