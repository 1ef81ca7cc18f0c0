package main

import (
	"fmt"
	"os"
	"sync"
)

const (
	smallSize                 = 4 << 10
	listedCount, renamedCount = 10000, 2000
	maxThreadCount, warmCount = 16, 100
)

// runSaveJob gives each thread its own directory, because the kernel serializes the creations in one.
func runSaveJob(name string, writers mountList, reader string, threadCount int, usesRename bool) {
	var savedFiles sync.Map
	runJob(name, "ops/s", threadCount, unlimitedCount, func(thread, index int) error {
		root, path, content := writers[thread%len(writers)], fmt.Sprintf("/thread%d/%s", thread, name), generateContent(name, index, smallSize)
		if usesRename {
			savedFiles.Store(path, index)
			return replaceFile(root+path, content)
		}
		path += fmt.Sprint("_", index)
		savedFiles.Store(path, index)
		return writeFile(root+path, content, true)
	})
	var checks []func() error
	for path, index := range savedFiles.Range {
		checks = append(checks, func() error { return verifyFile(reader+path.(string), generateContent(name, index.(int), smallSize)) })
	}
	waitForCaches()
	runOperations("verification", maxThreadCount, len(checks), func(_, index int) error { return checks[index]() })
}

func runSaves(mounts mountList) {
	for thread := range maxThreadCount {
		mounts.createDirectory(fmt.Sprint("thread", thread))
	}
	for _, threadCount := range []int{1, maxThreadCount} {
		runSaveJob(fmt.Sprint("save_fsync_", threadCount), mounts[:1], mounts[1], threadCount, false)
		runSaveJob(fmt.Sprint("save_rename_", threadCount), mounts[:1], mounts[1], threadCount, true)
	}
}

// runFarm writes through all mounts at once.
func runFarm(mounts mountList) {
	const threadsPerMount = 4
	for thread := range threadsPerMount * len(mounts) {
		mounts.createDirectory(fmt.Sprint("thread", thread))
	}
	runSaveJob("farm_save", mounts, mounts[0], threadsPerMount*len(mounts), false)
	runSaveJob("farm_save_rename", mounts, mounts[0], threadsPerMount*len(mounts), true)
	mounts.createDirectory("frames")
	frames := generateContents("frame", frameCount, frameSize)
	runJob("farm_frame_write", "frames/s", len(mounts), frameCount, func(thread, index int) error {
		return writeFile(getPath(mounts[thread], "frames", index), frames[index], true)
	})
	waitForCaches()
	runOperations("verification", threadsPerMount, frameCount, makeReader(mounts[0], "frames", frames))
}

func makeWriter(root, directory string, contents [][]byte, useFsync bool) func(_, _ int) error {
	return func(_, index int) error { return writeFile(getPath(root, directory, index), contents[index], useFsync) }
}

func makeReader(root, directory string, contents [][]byte) func(_, _ int) error {
	return func(_, index int) error {
		return verifyFile(getPath(root, directory, index%len(contents)), contents[index%len(contents)])
	}
}

func runOpens(mounts mountList) {
	first, second, contents := mounts[0], mounts[1], generateContents("small", listedCount, smallSize)
	mounts[:1].createDirectory("listed")
	mounts[:1].createDirectory("original")
	runJob("create_10000_16", "ops/s", maxThreadCount, listedCount, makeWriter(first, "listed", contents, false))
	runOperations("setup", maxThreadCount, renamedCount, makeWriter(first, "original", contents, false))
	runJob("rename_directory_2000", "ms", 1, 1, func(_, _ int) error { return os.Rename(first+"/original", first+"/renamed") })
	waitForCaches()
	runJob("cold_open", "ops/s", 1, renamedCount, makeReader(second, "renamed", contents))
	runJob("warm_open", "ops/s", 1, unlimitedCount, makeReader(second, "renamed", contents[:warmCount]))
	runJob("warm_stat", "ops/s", 1, unlimitedCount, func(_, index int) error {
		return verifySize(getPath(second, "renamed", index%warmCount), smallSize)
	})
	runJob("missing_distinct", "ops/s", 1, unlimitedCount, func(_, index int) error {
		return verifyAbsent(getPath(second, "renamed", renamedCount+index))
	})
	runJob("list_10000_cold", "ms", 1, 1, func(_, _ int) error { return verifyListing(second + "/listed") })
}
