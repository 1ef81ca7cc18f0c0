package storage

import (
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// packWriter writes the packs of one relocation on one device.
type packWriter struct {
	store     *Store
	compactor *compactor
	// source has the victims.
	device, source *device
	writer         *segmentWriter
	// pack is nil until its first fragment. Its file exists from the first flush.
	pack  *segment
	frame frame
	// moves are not yet installed.
	moves []move
	// unwritten has the frames of a pack on the bulk device that follow the end of its file.
	unwritten []byte
}

// finishIfFull precedes each sorted fragment, and each victim, which may add a whole segment.
func (p *packWriter) finishIfFull() error {
	sizeLimit := p.store.getSegmentSize()
	if p.device != p.store.main {
		// Each pack costs a hard disk about 20 seeks for its syncs and serials, so these do not begin small.
		sizeLimit = p.store.getMaxSegmentSize()
	}
	if p.pack == nil || p.frame.getEnd().getOffset() < sizeLimit {
		return nil
	}
	return p.finishPack()
}

// appendFragment sets the target of copied.
func (p *packWriter) appendFragment(copied move, fragment []byte) {
	if p.pack == nil {
		id := p.store.segments.allocatePackID()
		p.pack, p.frame = &segment{id: id, device: p.device}, newFrame(id.getStart(), p.frame.data)
		p.compactor.claimSegment(p.pack)
	}
	if !p.store.options.VerifyFragment(copied.key, fragment) {
		p.pack.hasInvalidFragment.Store(true)
	}
	copied.target = p.frame.appendRecord(copied.key, fragment)
	p.moves = append(p.moves, copied)
}

// flushFrame ends the frame. On the main device, it syncs the copies, and makes them the fragments' locations.
func (p *packWriter) flushFrame() error {
	if p.pack == nil || p.frame.isEmpty() {
		return nil
	}
	if p.writer.segment != p.pack {
		if err := p.runOperation(func() error { return p.writer.createSegment(p.pack) }); err != nil {
			return err
		}
	}
	if p.device != p.store.main {
		return p.bufferFrame(maxRunSize)
	}
	if err := p.writeBytes(len(p.frame.data), func() error { return p.writer.commitFrame(&p.frame) }); err != nil {
		return err
	}
	p.frame = newFrame(p.frame.getEnd(), p.frame.data)
	p.installMoves()
	return nil
}

// bufferFrame appends the frame to the unwritten bytes, and writes runs of them while at least minLength remain.
// No sync separates the frames, because nothing refers to a pack on the bulk device until all of it is synced.
// Each run is aligned, so that it bypasses the page cache, whose write-back of partial blocks would seek.
func (p *packWriter) bufferFrame(minLength int) error {
	p.frame.writeHeader(p.store.salt)
	p.unwritten = append(p.unwritten, p.frame.data...)
	p.frame = newFrame(p.frame.getEnd(), p.frame.data)
	rest := p.unwritten
	for len(rest) >= minLength {
		run := rest[:min(len(rest), maxRunSize)]
		if err := p.writeBytes(len(run), func() error { return p.writer.writeBulk(run, p.pack.size.Load()) }); err != nil {
			return err
		}
		rest = rest[len(run):]
	}
	if len(rest) < len(p.unwritten) {
		p.unwritten = append(p.unwritten[:0], rest...)
	}
	return nil
}

func (p *packWriter) runOperation(operation func() error) error {
	return p.device.queue.runOperation(kv.PriorityCompaction, operation)
}

// writeBytes runs write, which adds byteCount bytes to the pack or syncs it. A failure of the device stops the store.
func (p *packWriter) writeBytes(byteCount int, write func() error) error {
	p.source.forecast.recordProgress(int64(byteCount), 0)
	p.device.forecast.recordProgress(0, int64(byteCount))
	err := p.runOperation(write)
	if err != nil {
		err = fmt.Errorf("write the pack %s: %w", p.pack.getPath(), err)
	}
	if isDeviceError(err) {
		p.store.fail(err)
	}
	return err
}

// finishPack installs the moves to the bulk device, whose serial proves only the presence of whole packs.
func (p *packWriter) finishPack() error {
	if err := p.flushFrame(); err != nil || p.pack == nil {
		return err
	}
	defer func() { p.pack = nil }()
	if p.device == p.store.main {
		return p.writer.closeSegment()
	}
	// The frame is empty, and so becomes the seal.
	if err := p.bufferFrame(1); err != nil {
		return err
	}
	if err := p.writeBytes(0, p.writer.closeSegment); err != nil {
		return err
	}
	if err := p.runOperation(p.store.advanceBulkSerial); err != nil {
		return err
	}
	p.installMoves()
	return nil
}

func (p *packWriter) installMoves() {
	for batch := range slices.Chunk(p.moves, installBatchSize) {
		for len(batch) > 0 {
			batch = p.store.recheckMoves(p.store.installMoves(batch))
		}
	}
	p.moves = p.moves[:0]
}
