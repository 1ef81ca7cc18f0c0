package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// A store's part of the bulk device is a directory that is named after its salt. That directory and the main one each
// have a marker, which is an empty file with the salt and a serial in its name. The serial rises on the bulk device first,
// both before and after the index comes to refer to a new pack there. So any other pair of serials reveals an old device.
const (
	bulkNameLayout   = "bulk-%016x"
	markerNameLayout = bulkNameLayout + ".%d"
)

// ErrBulkAbsent means that the store's bulk device is not where Options.BulkDirectory says. It is not damage.
var ErrBulkAbsent = errors.New("the bulk device is absent")

// bulkMarker is the zero value for a directory without a marker.
type bulkMarker struct{ salt, serial uint64 }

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
		s.compactor.bulkSerial = own.serial
		s.addBulkDevice(d)
	}
	return nil
}

func (s *Store) addBulkDevice(d *directory) {
	s.bulk = &device{directory: d, quota: s.options.Capacity, incomingBytes: &s.main.logBytes}
	s.main.quota, s.devices = 0, append(s.devices, s.bulk)
}

// prepareBulkDevice gives the store a bulk device if Options asks for one. It requires the format file.
func (s *Store) prepareBulkDevice() (err error) {
	if s.options.BulkDirectory == "" {
		return nil
	}
	if s.bulk == nil {
		s.addBulkDevice(s.options.getBulkDirectory(s.salt))
		// A missing parent may be an unmounted disk.
		if _, err := s.bulk.fs.Stat(s.options.BulkDirectory); err != nil {
			return fmt.Errorf("%w: %w", ErrBulkAbsent, err)
		}
		err = errors.Join(s.bulk.createDirectory(s.bulk.getPath(segmentDirectoryName)), s.bulk.syncDirectory(s.options.BulkDirectory))
		if err == nil {
			err = s.advanceBulkSerial()
		}
	}
	// A pack that the previous process has removed must not reappear, because its ID may now be used on the other device.
	for _, d := range s.devices {
		err = errors.Join(err, d.syncDirectory(d.getPath(segmentDirectoryName)))
	}
	return err
}

// advanceBulkSerial requires the compactor's mutex. After an error, the next call repeats the same serial.
func (s *Store) advanceBulkSerial() error {
	next := bulkMarker{s.salt, s.compactor.bulkSerial + 1}
	for _, d := range []*device{s.bulk, s.main} {
		if err := d.storeMarker(next); err != nil {
			return err
		}
	}
	s.compactor.bulkSerial = next.serial
	return nil
}

// ListDirectories returns the bulk directory of the store at path, if it names one, and then path. The store may be damaged.
func ListDirectories(path string, options Options) []string {
	options = options.fillDefaults()
	// If the marker is unreadable, FindUnownedBulkDirectory reports the bulk directory.
	marker, _, _ := (&directory{fs: options.FS, path: path}).loadMarkers()
	if marker.serial == 0 || options.BulkDirectory == "" {
		return []string{path}
	}
	return []string{options.getBulkDirectory(marker.salt).path, path}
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
		var salt uint64
		if _, err := fmt.Sscanf(name, bulkNameLayout, &salt); err != nil {
			continue
		}
		d := options.getBulkDirectory(salt)
		if segments, _ := d.fs.List(d.getPath(segmentDirectoryName)); len(segments) > 0 && !slices.Contains(owned, d.path) {
			return d.path, nil
		}
	}
	return "", err
}
