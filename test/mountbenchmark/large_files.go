package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

const (
	mebibyte, randomReadSize             = 1 << 20, 64 << 10
	frameSize, largeSize, randomFileSize = 8 * mebibyte, 512 * mebibyte, 256 * mebibyte
	frameCount, framesPerSecond          = 48, 24
	patchCount, randomReadCount          = 3, 500
)

func runFrames(mounts mountList) {
	frames := generateContents("frame", frameCount, frameSize)
	mounts[:1].createDirectory("frames")
	runJob("frame_write", "frames/s", 1, frameCount, makeWriter(mounts[0], "frames", frames, true))
	waitForCaches()
	runJob("frame_playback", "frames/s", 1, frameCount, makeReader(mounts[1], "frames", frames))
}

// runPlayback opens each frame when it is due, without a buffer, and prints the longest time from then until it is read.
func runPlayback(mounts mountList) {
	frames := generateContents("frame", 1+int(jobDuration.Seconds()*framesPerSecond), frameSize)
	mounts[:1].createDirectory("frames")
	runOperations("setup", 1, len(frames), makeWriter(mounts[0], "frames", frames, true))
	waitForCaches()
	defer startFault()()
	var delays []float64
	for index, startedAt := 0, time.Now(); index < len(frames); index++ {
		dueAt := startedAt.Add(time.Duration(index) * time.Second / framesPerSecond)
		time.Sleep(time.Until(dueAt))
		requireSuccess("playback", verifyFile(getPath(mounts[1], "frames", index), frames[index]))
		delays = append(delays, time.Since(dueAt).Seconds()*1000)
	}
	slices.Sort(delays)
	fmt.Printf("%-22s %11.1f ms       p50=%.3fms count=%d\n", "playback_delay", slices.Max(delays), delays[len(delays)/2], len(delays))
}

func runStreams(mounts mountList) {
	first, second := mounts[0], mounts[1]
	large, random := generateContent("large", 0, largeSize), generateContent("random", 0, randomFileSize)
	mounts[:1].createDirectory(".")
	requireSuccess("setup", writeFile(first+"/random", random, true))
	runJob("sequential_write", "MiB/s", 1, 1, func(_, _ int) error { return writeFile(first+"/large", large, true) })
	runJob("patch_4k", "ms", 1, patchCount, func(_, index int) error {
		file, err := os.OpenFile(first+"/large", os.O_RDWR, 0)
		if err != nil {
			return err
		}
		offset, patch := (index+1)*largeSize/(patchCount+1)+smallSize, generateContent("patch", index, smallSize)
		copy(large[offset:], patch)
		_, err = file.WriteAt(patch, int64(offset))
		return errors.Join(err, file.Sync(), file.Close())
	})
	waitForCaches()
	runJob("sequential_read", "MiB/s", 1, 1, func(_, _ int) error { return verifyFile(second+"/large", large) })
	file, err := os.Open(second + "/random")
	requireSuccess("random_read_64k", err)
	buffer, blocks := make([]byte, randomReadSize), rand.New(rand.NewPCG(1, 1)).Perm(randomFileSize/randomReadSize)
	runJob("random_read_64k", "ops/s", 1, randomReadCount, func(_, index int) error {
		offset := blocks[index] * randomReadSize
		if _, err := file.ReadAt(buffer, int64(offset)); err != nil || bytes.HasPrefix(random[offset:], buffer) {
			return err
		}
		return fmt.Errorf("%s: content mismatch at offset=%d", file.Name(), offset)
	})
	requireSuccess("verification", errors.Join(file.Close(), verifyFile(second+"/random", random)))
}
