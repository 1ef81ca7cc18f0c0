//go:build linux

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// encodeDocument adds padding that depends on all words, so that a mix of two saves is no document.
func encodeDocument(words string) string {
	return words + "\n" + makeText(words, []int{100, 100, 400 << 10}[strings.Count(words, " ")%3])
}

func decodeDocument(t *testing.T, document string) string {
	words, _, _ := strings.Cut(document, "\n")
	assert.True(t, document == encodeDocument(words), "a file of %d bytes is no complete save", len(document))
	return words
}

func addWordBySave(m *mount, word string, save func(path, content string) error) error {
	document, err := os.ReadFile(m.getPath("cut.edl"))
	if err != nil {
		return err
	}
	return save(m.getPath("cut.edl"), encodeDocument(decodeDocument(m.t, string(document))+" "+word))
}

func addWordByAppend(m *mount, word string) error {
	file, err := os.OpenFile(m.getPath("log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(" " + word)
	return cmp.Or(err, file.Close())
}

func addWordUnderLock(path, word string) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, file.Close()) }()
	if err := lockRange(file, unix.F_WRLCK, 0, 0); err != nil {
		return err
	}
	if _, err = io.ReadAll(file); err == nil {
		_, err = file.WriteString(" " + word)
	}
	return err
}

// TestRandomFaults adds unique words to shared files through three mounts, while nodes and mounts are killed and paused.
func TestRandomFaults(t *testing.T) {
	faultCount, _ := strconv.Atoi(cmp.Or(os.Getenv("OSTRAKA_MOUNT_FAULTS"), "8"))
	f := newFixture(t, startCluster(t))
	f.PutFile("cut.edl", []byte(encodeDocument("")))
	var mounts [3]atomic.Pointer[mount]
	// Each fault has its own locked file, because a killed holder keeps its lock for 30 s.
	var faultIndex atomic.Int64
	methods := map[string]func(*mount, string) error{
		"overwrite": func(m *mount, word string) error { return addWordBySave(m, word, saveInPlace) },
		"rename":    func(m *mount, word string) error { return addWordBySave(m, word, saveByRename) },
		"append":    addWordByAppend,
		"lock": func(m *mount, word string) error {
			return addWordUnderLock(m.getPath(fmt.Sprint("locked", faultIndex.Load())), word)
		},
	}
	var results sync.Map
	var successCount atomic.Int64
	var writers sync.WaitGroup
	stopWriters := func() {
		faultIndex.Store(int64(faultCount))
		writers.Wait()
	}
	defer stopWriters()
	for mountIndex := range mounts {
		mounts[mountIndex].Store(f.startMount(f.GetName()))
		writers.Go(func() {
			for index := 0; faultIndex.Load() < int64(faultCount); index++ {
				for name, addWord := range methods {
					word := fmt.Sprintf("%s-%d-%d", name, mountIndex, index)
					m := mounts[mountIndex].Load()
					err := addWord(m, word)
					// The kernel gives EIO for a request or a reply that it was copying when the mount died.
					if errors.Is(err, syscall.EIO) && m.isKilled.Load() && !strings.Contains(m.readLog(), "level=ERROR") {
						err = syscall.ECONNABORTED
					}
					if results.Store(word, err); err == nil {
						successCount.Add(1)
					} else {
						time.Sleep(time.Millisecond)
					}
				}
			}
		})
	}
	waitForProgress := func() {
		expectedCount := successCount.Load() + 30
		waitUntil(t, func() bool { return successCount.Load() >= expectedCount })
	}
	for random := rand.New(rand.NewPCG(1, 1)); faultIndex.Load() < int64(faultCount); faultIndex.Add(1) {
		f.injectFault(int(faultIndex.Load()), random, &mounts[random.IntN(len(mounts))], waitForProgress)
		waitForProgress()
	}
	stopWriters()
	f.checkWords(&results)
}

func (f *fixture) injectFault(index int, random *rand.Rand, target *atomic.Pointer[mount], waitForProgress func()) {
	var nodes []string
	for _, nodeIndex := range random.Perm(10)[:1+random.IntN(3)] {
		nodes = append(nodes, fmt.Sprint("node-", nodeIndex))
	}
	switch index % 4 {
	case 0:
		f.Cluster.Kill(nodes...)
		f.Cluster.Start(nodes...)
	case 1:
		target.Load().stopProcess(syscall.SIGKILL)
		target.Store(f.startMount(f.GetName()))
	case 2:
		f.Cluster.Pause(nodes[0])
		defer f.Cluster.Resume(nodes[0])
		waitForProgress()
	case 3:
		require.NoError(f.T, target.Load().command.Process.Signal(syscall.SIGSTOP))
		defer func() { require.NoError(f.T, target.Load().command.Process.Signal(syscall.SIGCONT)) }()
		waitForProgress()
	}
}

// checkWords requires that each acknowledged word is stored once, and each refused one in a conflict copy.
func (f *fixture) checkWords(results *sync.Map) {
	t, storedCounts, copiedCounts := f.T, map[string]int{}, map[string]int{}
	texts := append(readMatchingFiles(t, f.first.getPath("locked*")), f.first.readFile("log"), decodeDocument(t, f.first.readFile("cut.edl")))
	for word := range strings.FieldsSeq(strings.Join(texts, " ")) {
		storedCounts[word]++
	}
	for _, document := range f.first.readConflictCopies() {
		words := strings.Fields(decodeDocument(t, document))
		copiedCounts[words[len(words)-1]]++
	}
	for key, result := range results.Range {
		word := key.(string)
		counts := [2]int{storedCounts[word], copiedCounts[word]}
		switch err, _ := result.(error); {
		case err == nil:
			assert.Equal(t, [2]int{1, 0}, counts, word)
		case errors.Is(err, syscall.ESTALE):
			assert.Equal(t, [2]int{0, 1}, counts, word)
		case errors.Is(err, syscall.EAGAIN):
			assert.Zero(t, counts, word)
		default:
			assert.True(t, errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED), "%s: %v", word, err)
			assert.LessOrEqual(t, counts[0]+counts[1], 1, word)
		}
	}
	t.Logf("%d words are stored, and %d are in conflict copies", len(storedCounts), len(copiedCounts))
}
