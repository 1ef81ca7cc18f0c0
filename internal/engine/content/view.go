package content

import "github.com/picoleta/ostraka/internal/base/bufferpool"

// View is consecutive bytes in buffers that are recycled after Release. They must not be modified.
type View struct {
	Parts [][]byte
	// release may be nil.
	release func()
}

// Release must be called at most once.
func (v View) Release() {
	if v.release != nil {
		v.release()
	}
}

// appendRange appends the parts of [start, end) to parts.
func (v View) appendRange(parts [][]byte, start, end int64) [][]byte {
	for _, part := range v.Parts {
		length := int64(len(part))
		if start < length && end > 0 {
			parts = append(parts, part[max(start, 0):min(end, length)])
		}
		start, end = start-length, end-length
	}
	return parts
}

// compactParts releases v, and returns its bytes in buffers of their own size.
func (v View) compactParts() View {
	defer v.Release()
	buffers := make([][]byte, len(v.Parts))
	for i, part := range v.Parts {
		buffers[i] = bufferpool.Acquire(len(part))
		copy(buffers[i], part)
	}
	return View{buffers, func() { bufferpool.Release(buffers...) }}
}
