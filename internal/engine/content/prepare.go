package content

import (
	"context"
	"crypto/md5"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxResentBytes is the unchanged content that the save of a small file sends again, at least, so that it remains one blob.
const maxResentBytes = 32 << 10

// Prepared is a draft that is ready to commit. It is valid until the draft changes.
type Prepared struct {
	Body engine.PreparedBody
	// Pieces are those of a history.ChangeWriteRanges, or nil if Body is the whole content.
	Pieces []history.Piece
	// SharesContent means that a piece refers to the version that Prepare was given.
	SharesContent bool

	parts  []part
	md5Sum [md5.Size]byte
	// bodyOffsets has the offset in Body of each segment that it includes.
	bodyOffsets map[*segment]int64
}

// Prepare uploads what a commit needs. The commit may refer to the ranges of shared, which may be nil.
// Ranges of any other version are downloaded, and stored again.
func (d *Draft) Prepare(ctx context.Context, shared *Version) (*Prepared, error) {
	pieces := d.listPieces(0, d.size)
	var sharedBytes int64
	for _, found := range pieces {
		if shared != nil && found.version == shared {
			sharedBytes += found.getLength()
		}
	}
	if d.size <= erasure.InlineLimit && sharedBytes <= max(maxResentBytes, d.size/2) {
		return d.prepareInlineFile(ctx)
	}
	// The rewrites below keep the content, but reset d.prefixMD5.
	prefix := d.prefixMD5
	copiedSum, isCopy := findCopiedMD5(pieces, d.size)
	for _, found := range pieces {
		if found.version != nil && found.version != shared {
			if err := d.rewriteRange(ctx, found.start, found.end); err != nil {
				return nil, err
			}
		}
	}
	if err := d.compactPieces(ctx); err != nil {
		return nil, err
	}
	if d.size <= erasure.InlineLimit {
		return d.prepareSmallRanges(ctx)
	}
	prepared, err := d.prepareRanges(ctx)
	if err == nil && prefix.hasSum(d.size) {
		prepared.setMD5(prefix.getSum())
	} else if err == nil && isCopy {
		prepared.setMD5(copiedSum)
	}
	return prepared, err
}

// findCopiedMD5 returns the MD5 of a stored version, if pieces are all of it at its own offsets, and the draft has its size.
func findCopiedMD5(pieces []piece, size int64) (sum [md5.Size]byte, isFound bool) {
	var end int64
	for _, found := range pieces {
		if found.version == nil || found.version != pieces[0].version || found.start != end || found.sourceOffset != end {
			return sum, false
		}
		end = found.end
	}
	if end == 0 || end != size || end != pieces[0].version.size {
		return sum, false
	}
	sum = pieces[0].version.md5Sum
	return sum, sum != [md5.Size]byte{}
}

// setMD5 makes sum, which is that of the whole content, the file's ETag.
func (p *Prepared) setMD5(sum [md5.Size]byte) {
	p.md5Sum = sum
	if p.Body.Content.ETag = (history.ETag{MD5: sum}); p.Pieces != nil {
		p.Body.Content.ETag.PartCount = history.WholeFilePartCount
	}
}

// prepareSmallRanges also reads the unchanged ranges, because the ETag of a small file is its MD5.
func (d *Draft) prepareSmallRanges(ctx context.Context) (*Prepared, error) {
	data := make([]byte, d.size)
	if err := d.ReadAt(ctx, data, 0); err != nil {
		return nil, err
	}
	prepared, err := d.prepareRanges(ctx)
	if err != nil {
		return nil, err
	}
	prepared.setMD5(md5.Sum(data))
	return prepared, nil
}

func (d *Draft) prepareInlineFile(ctx context.Context) (*Prepared, error) {
	data := make([]byte, d.size)
	if err := d.ReadAt(ctx, data, 0); err != nil {
		return nil, err
	}
	prepared := &Prepared{Body: engine.MakeInlineBody(data)}
	if d.size > 0 {
		prepared.parts = []part{makeMemoryPart(data)}
	}
	return prepared, nil
}

func (d *Draft) prepareRanges(ctx context.Context) (*Prepared, error) {
	pieces, prepared := d.listPiecesAndHoles(), &Prepared{bodyOffsets: map[*segment]int64{}}
	var segments []*segment
	var bodySize int64
	for _, found := range pieces {
		if _, isListed := prepared.bodyOffsets[found.segment]; found.segment != nil && !isListed {
			prepared.bodyOffsets[found.segment] = bodySize
			segments, bodySize = append(segments, found.segment), bodySize+found.segment.size
		}
	}
	body, err := d.prepareBody(ctx, prepared, segments)
	if err != nil {
		return nil, err
	}
	for _, found := range pieces {
		switch length := found.getLength(); {
		case found.segment != nil:
			offset := prepared.bodyOffsets[found.segment] + found.sourceOffset
			prepared.addPiece(history.Piece{Kind: history.PieceContent, Offset: offset, Length: length}, body)
		case found.version != nil:
			prepared.addPiece(history.Piece{Kind: history.PieceSource, Offset: found.sourceOffset, Length: length}, found.version)
			prepared.SharesContent = true
		default:
			prepared.addPiece(history.Piece{Kind: history.PieceHole, Length: length}, NewVersion(d.source, []history.Extent{{Length: length}}))
		}
	}
	if len(prepared.Pieces) == 1 && prepared.Pieces[0] == (history.Piece{Kind: history.PieceContent, Length: bodySize}) {
		prepared.Pieces = nil
	}
	return prepared, nil
}

// prepareBody sets prepared.Body to the concatenation of segments, and returns its content.
func (d *Draft) prepareBody(ctx context.Context, prepared *Prepared, segments []*segment) (*Version, error) {
	body := NewVersion(d.source, nil)
	if len(segments) == 1 && segments[0] == d.open && d.open.size <= erasure.InlineLimit {
		data := make([]byte, d.open.size)
		if err := d.open.readAt(ctx, data, 0); err != nil {
			return nil, err
		}
		prepared.Body = engine.MakeInlineBody(data)
		body.appendPart(makeMemoryPart(data))
		return body, nil
	}
	if _, isUsed := prepared.bodyOffsets[d.open]; isUsed {
		d.sealSegment()
	}
	if err := d.waitForUploads(ctx, 0); err != nil {
		return nil, err
	}
	bodies := make([]*engine.PreparedBody, len(segments))
	for i, s := range segments {
		bodies[i] = s.body
		for _, staged := range s.staged.parts {
			body.appendPart(staged)
		}
	}
	prepared.Body = engine.JoinStagedBodies(bodies)
	return body, nil
}

func (p *Prepared) addPiece(added history.Piece, source *Version) {
	for found := range source.scanParts(added.Offset, added.Offset+added.Length) {
		p.parts = append(p.parts, found)
	}
	if len(p.Pieces) > 0 {
		if last := &p.Pieces[len(p.Pieces)-1]; last.Kind == added.Kind && last.Offset+last.Length == added.Offset {
			last.Length += added.Length
			return
		}
	}
	p.Pieces = append(p.Pieces, added)
}

// AddTo completes change, which has its Path and the Source of the shared version, and adds it to m.
func (p *Prepared) AddTo(m *engine.Mutation, change history.Change, attributes map[string]string) {
	if change.Kind, change.Pieces = history.ChangeWriteRanges, p.Pieces; p.Pieces == nil {
		change.Kind, change.Source = history.ChangePut, ""
	}
	p.Body.Attributes = engine.EncodeAttributes(engine.OmitContentAttributes(attributes))
	m.AddContent(change, &p.Body)
}

// MakeVersion returns the content that the commit has saved, which reads from source.
func (p *Prepared) MakeVersion(source Source) *Version {
	saved := NewVersion(source, nil)
	saved.md5Sum = p.md5Sum
	for _, added := range p.parts {
		saved.appendPart(added)
	}
	return saved
}

// Finish is Discard after the commit of prepared.
func (d *Draft) Finish(prepared *Prepared) {
	for named := range prepared.bodyOffsets {
		named.body = nil
	}
	d.Discard()
}
