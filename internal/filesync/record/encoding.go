package record

import (
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// value is what the database has under the key of a file. docs/formats.md describes it.
type value struct {
	plan.Entry
	// parents has the identities of the directories between the file and the root, innermost first, and then that of DirectoryName.
	parents []uint64
	// deletedAt is when the entry lost its Base, in Unix seconds, or 0.
	deletedAt int64
}

// Code implements codec.Value.
func (v *value) Code(c *codec.Codec) {
	codec.Optional(c, &v.Base, func(base *plan.Base, c *codec.Codec) {
		codeBase(base, c)
		codec.Int(c, &base.Local.ModTime.Seconds)
	})
	codec.Slice(c, &v.Earlier, func(earlier *plan.EarlierBase, c *codec.Codec) {
		codec.Int(c, &earlier.Size)
		codec.Int(c, &earlier.ModTime.Seconds)
		codec.Int(c, &earlier.ModTime.Nanoseconds)
		c.Array(earlier.Digest[:])
		c.Bool(&earlier.PrecedesFetch)
	})
	c.Bool(&v.IsFetched)
	c.Bool(&v.IsMigrated)
	codec.Uint(c, &v.Doubt)
	c.Bool(&v.Intent.IsUpload)
	c.Bool(&v.Intent.IsDownload)
	codec.Uint(c, &v.Intent.Destination[0])
	codec.Uint(c, &v.Intent.Destination[1])
	codec.Slice(c, &v.parents, func(identity *uint64, c *codec.Codec) { c.Fixed64(identity) })
	codec.Int(c, &v.deletedAt)
}

// codeBase codes the fields with which a Base begins in all formats.
func codeBase(base *plan.Base, c *codec.Codec) {
	codec.Int(c, &base.Local.Size)
	codec.Uint(c, &base.Local.Mode)
	codec.Int(c, &base.Local.ModTime.Nanoseconds)
	codec.Int(c, &base.Local.ChangeTime)
	codec.Uint(c, &base.Local.Inode)
	c.Bool(&base.Local.IsRecent)
	c.Array(base.Local.Digest[:])
	codec.Uint(c, &base.Version)
	c.String(&base.ContentID)
	codec.Uint(c, &base.StoredMode)
}
