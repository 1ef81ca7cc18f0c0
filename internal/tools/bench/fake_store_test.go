package bench

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
)

// defect is a way in which fakeStore answers wrongly, on about one call in ten.
type defect string

const (
	noDefect           defect = ""
	returnsOldVersion  defect = "returns an old version"
	ignoresDelete      defect = "ignores a delete"
	losesFile          defect = "loses a file"
	flipsBit           defect = "flips a bit"
	truncatesContent   defect = "truncates the content"
	returnsOtherFile   defect = "returns another file"
	misreportsSize     defect = "misreports the size"
	misreportsETag     defect = "misreports the ETag"
	omitsListingEntry  defect = "omits a listing entry"
	repeatsListing     defect = "repeats a listing entry"
	reversesListing    defect = "reverses a listing"
	inventsConflict    defect = "invents a conflict"
	appliesRefusedPut  defect = "applies a refused put"
	failsWithoutDefect defect = "fails legally"
)

// fakeStore is a linearizable store in memory, unless it has a defect. All workers share it.
type fakeStore struct {
	defect defect
	// delay is added to each get.
	delay time.Duration

	mutex    sync.Mutex
	random   *rand.Rand
	files    map[string][]byte
	previous map[string][]byte
	// changeCounts detects overlapping writes.
	changeCounts map[string]int
	// deferred holds writes with an unknown outcome that are applied later.
	deferred []func()
}

func newFakeStore(planted defect) *fakeStore {
	return &fakeStore{
		defect: planted, random: rand.New(rand.NewPCG(1, 2)),
		files: map[string][]byte{}, previous: map[string][]byte{}, changeCounts: map[string]int{},
	}
}

func (s *fakeStore) newStore(int) store                              { return s }
func (s *fakeStore) createKeys(context.Context, *workload) error     { return nil }
func (s *fakeStore) createAllocation(context.Context, request) error { return nil }
func (s *fakeStore) close()                                          {}

// lock yields on both sides of the critical section, so that calls overlap.
func (s *fakeStore) lock() (unlock func()) {
	runtime.Gosched()
	s.mutex.Lock()
	if len(s.deferred) > 0 && s.random.IntN(50) == 0 {
		s.deferred[0]()
		s.deferred = s.deferred[1:]
	}
	return func() {
		s.mutex.Unlock()
		runtime.Gosched()
	}
}

func (s *fakeStore) triggers(planted defect) bool {
	return s.defect == planted && s.random.IntN(10) == 0
}

func describeFile(path string, data []byte) fileEntry {
	return fileEntry{path, int64(len(data)), fmt.Sprintf("%x", md5.Sum(data))}
}

// writeFile deletes the file if data is nil.
func (s *fakeStore) writeFile(target request, data []byte) error {
	name := target.allocation + "/" + target.path
	unlock := s.lock()
	baseCount := s.changeCounts[name]
	unlock()
	defer s.lock()()
	apply := func() {
		s.previous[name], s.files[name] = s.files[name], data
		s.changeCounts[name]++
	}
	switch {
	case s.changeCounts[name] != baseCount && s.random.IntN(2) == 0, s.triggers(inventsConflict):
		return client.ErrConcurrentWrite
	case s.triggers(failsWithoutDefect):
		if s.random.IntN(2) == 0 {
			return client.ErrUnavailable
		}
		s.deferred = append(s.deferred, apply)
		return client.ErrOutcomeUnknown
	case s.triggers(appliesRefusedPut):
		apply()
		return client.ErrNoSpace
	case data == nil && s.triggers(ignoresDelete):
	default:
		apply()
	}
	return nil
}

func (s *fakeStore) putFile(_ context.Context, target request, body *content) (string, error) {
	data, _ := io.ReadAll(body.newReader())
	return describeFile(target.path, data).etag, s.writeFile(target, data)
}

func (s *fakeStore) deleteFile(_ context.Context, target request) error {
	return s.writeFile(target, nil)
}

func (s *fakeStore) getFile(_ context.Context, target request, output io.Writer) (fileEntry, error) {
	time.Sleep(s.delay)
	defer s.lock()()
	name := target.allocation + "/" + target.path
	data := slices.Clone(s.files[name])
	if data == nil || s.triggers(losesFile) {
		return fileEntry{}, client.ErrNotFound
	}
	if s.previous[name] != nil && s.triggers(returnsOldVersion) {
		data = s.previous[name]
	}
	file := describeFile(target.path, data)
	switch {
	case s.triggers(flipsBit):
		data[s.random.IntN(len(data))] ^= 1
	case s.triggers(truncatesContent):
		data = data[:len(data)-1]
	case s.triggers(returnsOtherFile):
		data = s.files[slices.Min(slices.Collect(maps.Keys(s.files)))]
	case s.triggers(misreportsSize):
		file.size++
	case s.triggers(misreportsETag):
		file.etag = "0"
	}
	_, err := output.Write(data)
	return file, err
}

func (s *fakeStore) statFile(ctx context.Context, target request) (fileEntry, error) {
	return s.getFile(ctx, target, io.Discard)
}

func (s *fakeStore) listFiles(_ context.Context, target request, output []fileEntry) ([]fileEntry, error) {
	defer s.lock()()
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		path, found := strings.CutPrefix(name, target.allocation+"/")
		if !found || !strings.HasPrefix(path, target.path) || s.files[name] == nil || s.triggers(omitsListingEntry) {
			continue
		}
		output = append(output, describeFile(path, s.files[name]))
		if s.triggers(repeatsListing) {
			output = append(output, output[len(output)-1])
		}
	}
	if s.triggers(reversesListing) {
		slices.Reverse(output)
	}
	return output, nil
}

func (s *fakeStore) setRetention(context.Context, string) error { return nil }
