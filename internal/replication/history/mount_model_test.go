package history

import "slices"

const modelLockedBytes = 3

// modelLock has the mode of each byte of one file: 0, or 1 if it is shared, or 2 if it is exclusive.
type modelLock struct {
	lease, sequence uint64
	modes           [modelLockedBytes]int
}

// addMountUse turns some changes into range writes and locks.
func (g *generator) addMountUse(change *Change) {
	switch g.random.IntN(5) {
	case 0, 1:
		change.Kind, change.Path = ChangeWriteRanges, g.generatePath()
		change.Source = chooseElement(g, change.Path, g.generatePath())
		for range 1 + g.random.IntN(3) {
			change.Pieces = append(change.Pieces, chooseElement(g,
				Piece{PieceSource, 0, ToEnd}, Piece{PieceSource, 1, ToEnd}, Piece{PieceSource, 0, 1},
				Piece{PieceContent, 0, 1}, Piece{PieceContent, 1, 1}, Piece{PieceHole, 0, 2}))
		}
	case 2:
		change.Kind, change.Path = ChangeSetLock, "a"
		change.Lock = &Lock{FileID: 1, Lease: 1 + g.random.Uint64N(3), Sequence: g.random.Uint64N(3)}
		if first := g.random.Uint64N(modelLockedBytes); !g.drawOneIn(3) {
			change.Lock.Ranges = []LockRange{{first, first + g.random.Uint64N(modelLockedBytes-first), g.drawOneIn(2)}}
		}
	}
}

func (m *model) hasLease(condition Condition) bool {
	return slices.ContainsFunc(m.locks, func(held modelLock) bool {
		return held.lease == condition.Lease && held.sequence >= condition.Version
	})
}

func (m *model) setLock(lock *Lock) Status {
	requested := modelLock{lease: lock.Lease, sequence: lock.Sequence}
	for _, locked := range lock.Ranges {
		for offset := locked.First; offset <= locked.Last; offset++ {
			requested.modes[offset] = map[bool]int{false: 1, true: 2}[locked.IsExclusive]
		}
	}
	for _, held := range m.locks {
		if held.lease == lock.Lease && held.sequence > lock.Sequence {
			return StatusOK
		}
		for offset, mode := range held.modes {
			if held.lease != lock.Lease && mode*requested.modes[offset] > 1 {
				return StatusLocked
			}
		}
	}
	m.locks = slices.DeleteFunc(slices.Clone(m.locks), func(held modelLock) bool { return held.lease == lock.Lease })
	if len(lock.Ranges) > 0 {
		m.locks = append(m.locks, requested)
	}
	return StatusOK
}

func (m *model) writeRanges(change Change) Status {
	var source File
	if slices.ContainsFunc(change.Pieces, func(piece Piece) bool { return piece.Kind == PieceSource }) {
		if source = m.files[change.Source]; source.Version == 0 {
			return StatusNotFound
		}
	}
	added := m.createFile(change)
	if added == nil {
		return StatusBlobAborted
	}
	inputs := map[PieceKind]File{PieceSource: source, PieceContent: *added, PieceHole: {Size: 2, Extents: []Extent{{Length: 2}}}}
	file := &File{ETag: derivePiecesETag(&change, &source), Attributes: change.Attributes}
	for _, piece := range change.Pieces {
		input := inputs[piece.Kind]
		if piece.Length == ToEnd {
			piece.Length = input.Size - piece.Offset
		}
		if piece.Length < 0 || piece.Offset+piece.Length > input.Size {
			return StatusInvalidRange
		}
		for _, extent := range SliceExtents(input.Extents, piece.Offset, piece.Length) {
			file.appendExtent(extent)
		}
	}
	return m.writeFiles(map[string]*File{change.Path: file})
}
