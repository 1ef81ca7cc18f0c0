//go:build linux

package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

const frameSize = 2<<20 + 123

func TestReads(t *testing.T) {
	runSubtests(t, startCluster(t), map[string]func(*testing.T, *fixture){
		"FrameSequence":  func(t *testing.T, f *fixture) { testUncachedFrames(t, f, f.first) },
		"DirectReads":    func(t *testing.T, f *fixture) { testUncachedFrames(t, f, f.startMount("--direct-reads", f.GetName())) },
		"OpenAfterStats": testOpenAfterStats, "SingleStripes": testSingleStripes, "ReplacedLink": testReplacedLink,
	})
}

func testUncachedFrames(t *testing.T, f *fixture, m *mount) {
	var frames []*os.File
	for index := range 5 {
		name := fmt.Sprintf("frame.%d.exr", index)
		f.PutFile(name, []byte(makeText(name, frameSize)))
		frames = append(frames, m.openFile(name, os.O_RDONLY))
	}
	getExpected := func(index int) []byte { return []byte(makeText(filepath.Base(frames[index].Name()), frameSize)) }

	mapping, err := unix.Mmap(int(frames[1].Fd()), 0, frameSize, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	clienttest.RequireBytes(t, getExpected(1), mapping)
	require.NoError(t, unix.Munmap(mapping))

	local, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer local.Close()
	for sentCount := 1; sentCount > 0; require.NoError(t, err) {
		sentCount, err = unix.Sendfile(int(local.Fd()), int(frames[2].Fd()), nil, 1<<20)
	}
	clienttest.RequireBytes(t, getExpected(2), []byte(readMatchingFiles(t, local.Name())[0]))

	buffer := make([]byte, 2*frameSize)
	readCount, _ := frames[3].ReadAt(buffer, 1)
	clienttest.RequireBytes(t, getExpected(3)[1:], buffer[:readCount])

	f.second.requireScript("printf appended | cat >>frame.3.exr")
	waitUntil(t, func() bool {
		readCount, _ := frames[3].ReadAt(buffer, frameSize)
		return string(buffer[:readCount]) == "appended"
	})

	writeText(t, m.openFile("frame.4.exr", os.O_RDWR), "unsaved")
	require.Equal(t, "unsaved", readStart(frames[4])[:len("unsaved")])
}

// The script is one thread, for which the kernel may cache names once it has only called stat.
func testOpenAfterStats(t *testing.T, f *fixture) {
	require.Equal(t, "1\n22\n333\n", f.first.requireScript(`other=`+f.second.getPath("file")+`
		cache_name() { for _ in 1 2 3 4 5; do test -e file; done; }
		echo 0 >$other
		for content in 1 22 333; do cache_name; echo $content >$other; read -r line <file; echo $line; done
		cache_name; rm $other; ! cat file 2>/dev/null`))
}

func testSingleStripes(t *testing.T, f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, size := range []int{1, 256<<10 + 1, 1 << 20, 1536 << 10, 1536<<10 + 1} {
		name, content := fmt.Sprint(size), makeText("stripe", size)
		f.first.writeFile(name, content)
		f.first.writeFile(name+"-truncated", content)
		require.NoError(t, os.Truncate(f.first.getPath(name+"-truncated"), int64(size-1)))
		f.second.requireFile(name, content)
		f.second.requireFile(name+"-truncated", content[:size-1])
	}
}

// The kernel resolves a cached link by itself, so the open would not show that its name is outdated.
func testReplacedLink(t *testing.T, f *fixture) {
	require.Equal(t, "2\n3\n1\n", f.first.requireScript(`other=`+f.second.getPath("latest")+`
		for take in 1 2 3; do echo $take >$take; done
		publish() { ln -sfn $1 $other; read -r line <latest; echo $line; }
		ln -s 1 latest; cat latest >/dev/null; publish 2
		ls -l >/dev/null; publish 3
		for _ in 1 2 3 4 5; do test -e latest; done; publish 1`))
}
