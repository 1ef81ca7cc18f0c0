package workingcopy

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	// linksAttribute is on a directory, and replaces baseAttribute for its symbolic links, which take no attributes.
	// It is a HashList in base64, with the key and the state of each fetched link.
	linksAttribute = "user.ostraka.links"
	// maxLinkCount keeps it within maxAttributeSize, because all attributes of a directory share one block on ext4.
	maxLinkCount = 48
)

// hashLink differs for each later link with that name, also for one with the same target.
func (r *Record) hashLink(key string, link *Local) HashList {
	return hashText(fmt.Sprint(string(r.makeAttributePrefix(key)), link.Inode, link.ChangeTime, link.Digest))
}

func readFetchedLinks(directory string) HashList {
	value, _ := readAttribute(directory, linksAttribute)
	links, _ := base64.StdEncoding.AppendDecode(nil, value) // A damaged value matches no link.
	return HashList(links[:len(links)-len(links)%(2*hashSize)])
}

func (r *Record) saveFetchedLink(key string, link *Local) {
	directory := r.getLocalPath(getDirectoryKey(key))
	links := readFetchedLinks(directory)
	if index := links.findHash(hashText(key)); index%2 == 0 {
		links = links[:index*hashSize] + links[(index+2)*hashSize:]
	}
	links = (links + hashText(key) + r.hashLink(key, link)).keepLast(2 * maxLinkCount)
	// Without it, the next change of the link is a conflict.
	_ = unix.Lsetxattr(directory, linksAttribute, base64.StdEncoding.AppendEncode(nil, []byte(links)), 0)
}

// findFetchedLink returns a Base without a version if f is as a download left it, and the stored link has another target now.
func (r *Record) findFetchedLink(f *File) *Base {
	key := r.makeKey(f)
	target, err := os.Readlink(r.getLocalPath(key))
	base := &Base{Local: *f.Local, ETag: fmt.Sprintf("%x", md5.Sum([]byte(target))), StoredMode: f.Stored.Mode}
	base.Local.Digest = xxh3.HashString128(target).Bytes()
	if err != nil || base.ETag == f.Stored.ETag ||
		readFetchedLinks(r.getLocalPath(getDirectoryKey(key))).findHash(r.hashLink(key, &base.Local)) < 0 {
		return nil
	}
	return base
}
