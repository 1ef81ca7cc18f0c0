//go:build !linux

package netio

type sharedReader struct{}

// ShareReader calls read, because sharing needs Linux.
func (c *Conn) ShareReader(read func()) { read() }

// UnblockSharedReaders has no effect.
func UnblockSharedReaders() {}

func (*sharedReader) readShared(c *Conn, output []byte) (int, error) { return c.Conn.Read(output) }

func (*sharedReader) reportClose() {}
