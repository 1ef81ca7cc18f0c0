package history

// readFallbacks answers a QueryFile with FallbackSuffix whose path has no file. A mount so resolves a name with one read.
func (q *queryContext) readFallbacks(version uint64) {
	linked := pathState{path: q.query.Path + q.query.FallbackSuffix}
	linked.current = decodeFile(q.reader.Get(q.keys.makeFileKey(linked.path)))
	if linked.resolvePast(q.reader, q.keys, version, decodeFile); linked.past != nil {
		q.answer.Entries = []Entry{{Path: linked.path, File: *linked.past.deriveIdentity(linked.path)}}
	}
	prefix := q.query.Path + "/"
	cursor := newFileCursor(q.reader, q.keys, prefix, version)
	defer cursor.close()
	cursor.decode, cursor.isBounded = decodeFileHeader, q.query.IsScanBounded
	cursor.seekPath(q.query.ScanPosition)
	if entry, path, _, isFound := cursor.readEntry(); isFound {
		if path != prefix {
			entry = Entry{Path: prefix, IsPrefix: true}
		}
		q.answer.Entries = append(q.answer.Entries, entry)
	}
	q.answer.ScanPosition = cursor.stoppedAt
}

func (e *Effects) affectsFallbacks(query *Query) bool {
	return query.FallbackSuffix != "" &&
		(e.hasKey(e.keys.makeFileKey(query.Path+query.FallbackSuffix)) || e.hasPrefix(e.keys.makeFileKey(query.Path+"/")))
}
