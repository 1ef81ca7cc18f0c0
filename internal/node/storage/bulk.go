package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/resource"
)

// A store's part of the bulk device is a directory that is named after its salt. That directory and the main one each
// have a marker, which is an empty file with the salt and a serial in its name. The serial rises on the bulk device first,
// so any other pair of serials reveals an old device. It rises whenever the main device comes to depend on the state of the bulk one:
//   - before and after the index comes to refer to a new pack there,
//   - before the log continues after a segment there,
//   - at each start, which may find segments that an operator has moved there, and may reuse the ID of a removed pack.
const (
	bulkNameLayout   = "bulk-%016x"
	markerNameLayout = bulkNameLayout + ".%d"
)

// ErrBulkAbsent means that the store's bulk device is not where Options.BulkDirectory says. It is not damage.
var ErrBulkAbsent = errors.New("the bulk device is absent")

// bulkMarker is the zero value for a directory without a marker.
type bulkMarker struct{ salt, serial uint64 }

// bulkSerial is that of the main device's bulkMarker. The compactor and the log both raise it.
type bulkSerial struct {
	// mutex is held during I/O on the bulk device, so reading value does not need it.
	mutex sync.Mutex
	value atomic.Uint64
}

func (m bulkMarker) getFileName() string { return fmt.Sprintf(markerNameLayout, m.salt, m.serial) }

// loadMarkers returns the latest marker, and all of them.
func (d *directory) loadMarkers() (latest bulkMarker, markers []bulkMarker, err error) {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		var marker bulkMarker
		if _, err := fmt.Sscanf(name, markerNameLayout, &marker.salt, &marker.serial); err != nil || name != marker.getFileName() {
			continue
		}
		if markers = append(markers, marker); marker.serial > latest.serial {
			latest = marker
		}
	}
	return latest, markers, err
}

// storeMarker allocates no block, so it works on a full device.
func (d *directory) storeMarker(marker bulkMarker) error {
	if err := errors.Join(d.writeFile(marker.getFileName(), ""), d.syncDirectory(d.path)); err != nil {
		return err
	}
	_, markers, _ := d.loadMarkers() // An earlier marker that stays is harmless.
	for _, earlier := range markers {
		if earlier != marker {
			_ = d.fs.Remove(d.getPath(earlier.getFileName()))
		}
	}
	return nil
}

func (o *Options) getBulkDirectory(salt uint64) *directory {
	return &directory{fs: o.FS, path: o.FS.PathJoin(o.BulkDirectory, fmt.Sprintf(bulkNameLayout, salt))}
}

// findBulkDevice adds the bulk device if the store has one, and changes nothing.
func (s *Store) findBulkDevice() error {
	own, _, err := s.directory.loadMarkers()
	switch {
	case err != nil:
		return classifyReadError(err)
	case s.options.BulkDirectory == "" && own.serial > 0:
		return fmt.Errorf("%w: the store was created or extended with --bulk-dir, and needs that flag", ErrBulkAbsent)
	case s.options.BulkDirectory == "":
		return nil
	}
	d := s.options.getBulkDirectory(s.salt)
	bulk, _, err := d.loadMarkers()
	switch isAbsent := errors.Is(err, fs.ErrNotExist); {
	case isAbsent && own.serial > 0:
		return fmt.Errorf("%w: %s does not exist, and nothing was changed; mount this node's disk at --bulk-dir, "+
			"or, if it is lost, create that directory on a new one", ErrBulkAbsent, d.path)
	case err != nil && !isAbsent:
		return classifyReadError(err)
	case bulk.serial != own.serial && bulk.serial != own.serial+1:
		return newLostStateError("a device is old or empty: the main one has serial %d, and the bulk one %d", own.serial, bulk.serial)
	case own.serial > 0:
		s.bulkSerial.value.Store(own.serial)
		s.addBulkDevice(d)
	case d.hasSegments():
		return newLostStateError("the main device is old: it has no serial, and %s has segments", d.path)
	}
	return nil
}

func (d *directory) hasSegments() bool {
	names, _ := d.fs.List(d.getPath(segmentDirectoryName))
	return len(names) > 0
}

func (s *Store) addBulkDevice(d *directory) {
	s.bulk = &device{directory: d, quota: s.options.Capacity, incomingBytes: &s.main.logBytes, queue: newDeviceQueue(bulkQueueLimits)}
	s.main.quota, s.devices = 0, append(s.devices, s.bulk)
}

// prepareBulkDevice gives the store a bulk device if Options asks for one. It requires the format file.
func (s *Store) prepareBulkDevice() (err error) {
	if s.options.BulkDirectory == "" {
		return nil
	}
	isNew := s.bulk == nil
	if isNew {
		s.addBulkDevice(s.options.getBulkDirectory(s.salt))
		// A missing parent may be an unmounted disk.
		if _, err := s.bulk.fs.Stat(s.options.BulkDirectory); err != nil {
			return fmt.Errorf("%w: %w", ErrBulkAbsent, err)
		}
		err = errors.Join(s.bulk.createDirectory(s.bulk.getPath(segmentDirectoryName)), s.bulk.syncDirectory(s.options.BulkDirectory))
	}
	// A pack that the previous process has removed must not reappear, because its ID may now be used on the other device.
	for _, d := range s.devices {
		err = errors.Join(err, d.syncDirectory(d.getPath(segmentDirectoryName)))
	}
	if err != nil {
		return err
	}
	s.bulk.sharesFilesystem = s.bulk.isOnFilesystemOf(s.directory)
	// This write also makes a start fail on a read-only device. A store on a full one must still open, and serve reads.
	if err := s.advanceBulkSerial(); err != nil && (isNew || !resource.IsExhausted(err)) {
		return fmt.Errorf("raise the serial of the bulk device: %w", err)
	}
	return nil
}

// advanceBulkSerial repeats the same serial after an error.
func (s *Store) advanceBulkSerial() error {
	s.bulkSerial.mutex.Lock()
	defer s.bulkSerial.mutex.Unlock()
	next := bulkMarker{s.salt, s.bulkSerial.value.Load() + 1}
	for _, d := range []*device{s.bulk, s.main} {
		if err := d.storeMarker(next); err != nil {
			return err
		}
	}
	s.bulkSerial.value.Store(next.serial)
	return nil
}

// ListDirectories returns the bulk directory of the store at path, if it names one, and then path. The store may be damaged.
func ListDirectories(path string, options Options) []string {
	options = options.fillDefaults()
	if options.BulkDirectory == "" {
		return []string{path}
	}
	d := &directory{fs: options.FS, path: path}
	if marker, _, _ := d.loadMarkers(); marker.serial > 0 {
		return []string{options.getBulkDirectory(marker.salt).path, path}
	}
	// An image from before the store gained its bulk device has no marker.
	if format, err := d.loadFormat(); err == nil && !format.isNew() {
		return []string{options.getBulkDirectory(format.salt).path, path}
	}
	// FindUnownedBulkDirectory then reports the bulk directory.
	return []string{path}
}

// IsBulkDirectoryName reports whether name is that of a store's part of a bulk device.
func IsBulkDirectoryName(name string) bool {
	var salt uint64
	_, err := fmt.Sscanf(name, bulkNameLayout, &salt)
	return err == nil && name == fmt.Sprintf(bulkNameLayout, salt)
}

// FindUnownedBulkDirectory returns a directory of the bulk device that has segments of none of the stores at paths, or "".
func FindUnownedBulkDirectory(paths []string, options Options) (string, error) {
	options = options.fillDefaults()
	var owned []string
	for _, path := range paths {
		owned = append(owned, ListDirectories(path, options)...)
	}
	names, err := options.FS.List(options.BulkDirectory)
	for _, name := range names {
		d := &directory{fs: options.FS, path: options.FS.PathJoin(options.BulkDirectory, name)}
		if IsBulkDirectoryName(name) && d.hasSegments() && !slices.Contains(owned, d.path) {
			return d.path, nil
		}
	}
	return "", err
}
