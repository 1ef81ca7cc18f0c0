//go:build linux

package edits

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestUncertainSaveWithASetTimeMatchesOnlyItsContent(t *testing.T) {
	modTime := time.Unix(1e9, 0)
	changes := AttributeChanges{posixattr.ModTimeKey: new(posixattr.FormatTime(modTime))}
	recordSave := func(prepared *content.Prepared) *UncertainSave {
		e := &Edit{state: stateReplacing, ModTime: modTime, Attributes: changes}
		UncertainSaves{}.AddWrite("file", e, tree.Stamp{FileID: 1, ContentVersion: 1}, prepared)
		return e.UncertainSave
	}
	own := engine.MakeInlineBody([]byte("ours"))
	save := recordSave(&content.Prepared{Body: own})
	require.NotNil(t, save)
	isMatch := func(fileID uint64, digest history.ContentDigest, attributes map[string]string) bool {
		file := history.File{ID: fileID, ContentVersion: 2, Digest: digest, Attributes: engine.EncodeAttributes(attributes)}
		return save.attempts[0].matchesWrite(new(tree.MakeEntry("file", &file)))
	}
	attributes := changes.ApplyTo(nil)
	require.True(t, isMatch(1, own.Content.Digest, attributes))
	require.False(t, isMatch(1, engine.MakeInlineBody([]byte("else")).Content.Digest, attributes), "other content")
	require.False(t, isMatch(1, history.ContentDigest{}, attributes), "no stored digest")
	require.False(t, isMatch(2, own.Content.Digest, attributes), "other file ID")
	require.False(t, isMatch(1, own.Content.Digest, nil), "other modification time")
	require.Nil(t, recordSave(&content.Prepared{}), "no prepared digest")
	require.Nil(t, recordSave(&content.Prepared{Body: own, Pieces: []history.Piece{{}}}), "digest of the changed ranges")
}
