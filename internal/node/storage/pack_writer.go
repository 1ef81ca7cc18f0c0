package storage

import (
	"fmt"
	"slices"
)

// packWriter writes the packs of one relocation on one device.
type packWriter struct {
	store *Store
	// source has the victims.
	device, source *device
	writer         *segmentWriter
	// pack is nil until its first fragment. Its file exists from the first flush.
	pack  *segment
	frame frame
	// moves are not yet installed.
	moves []move
}

// finishIfFull precedes each victim, which may add a whole segment.
func (p *packWriter) finishIfFull() error {
	if p.pack == nil || p.frame.getEnd().getOffset() < p.store.getSegmentSize() {
		return nil
	}
	return p.finishPack()
}

// appendFragment sets the target of copied.
func (p *packWriter) appendFragment(copied move, fragment []byte) {
	if c := &p.store.compactor; p.pack == nil {
		c.lastPack = c.lastPack.getNext()
		p.pack, p.frame = &segment{id: c.lastPack, device: p.device}, newFrame(c.lastPack.getStart(), p.frame.data)
	}
	copied.target = p.frame.appendRecord(copied.key, fragment)
	p.moves = append(p.moves, copied)
}

// flushFrame syncs the copies. On the main device, it then makes them the fragments' locations.
func (p *packWriter) flushFrame() error {
	if p.pack == nil || p.frame.isEmpty() {
		return nil
	}
	if p.writer.segment != p.pack {
		if err := p.writer.createSegment(p.pack); err != nil {
			return err
		}
	}
	p.source.forecast.recordProgress(int64(len(p.frame.data)), 0)
	p.device.forecast.recordProgress(0, int64(len(p.frame.data)))
	if err := p.writer.commitFrame(&p.frame); err != nil {
		err = fmt.Errorf("write a pack at %v: %w", p.frame.address, err)
		if isDeviceError(err) {
			p.store.fail(err)
		}
		return err
	}
	if p.frame = newFrame(p.frame.getEnd(), p.frame.data); p.device == p.store.main {
		p.installMoves()
	}
	return nil
}

// finishPack installs the moves to the bulk device, whose serial proves only the presence of whole packs.
func (p *packWriter) finishPack() error {
	if err := p.flushFrame(); err != nil {
		return err
	}
	p.pack = nil
	if err := p.writer.closeSegment(); err != nil || len(p.moves) == 0 {
		return err
	}
	if err := p.store.advanceBulkSerial(); err != nil {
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
