package gateway

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

const (
	awsChunked           = "aws-chunked"
	trailerSignatureName = "x-amz-trailer-signature"
	// maxTrailerLineCount allows for the checksum, its signature and the empty lines, in which clients differ.
	maxTrailerLineCount = 8
)

// chunkReader decodes an aws-chunked body. It returns a chunk's data before it has verified the chunk's signature,
// so chunks of any size need no buffer; only io.EOF means that the whole body is authentic.
type chunkReader struct {
	source   *bufio.Reader
	identity *identity
	// dataHash is nil if the chunks are unsigned.
	dataHash       hash.Hash
	lastSignature  sigv4.Signature
	chunkSignature string
	remaining      uint64
	isInChunk      bool
	err            error

	// trailerName is the declared trailer, if any. trailerValue is set at io.EOF.
	trailerName  string
	trailerValue string
}

func newChunkReader(source io.Reader, identity *identity, trailerName string) *chunkReader {
	reader := &chunkReader{
		source: bufio.NewReaderSize(source, 512), identity: identity, lastSignature: identity.signature, trailerName: trailerName,
	}
	if identity.payloadHash != sigv4.UnsignedChunksAndTrailer {
		reader.dataHash = sha256.New()
	}
	return reader
}

func newFramingError(format string, arguments ...any) error {
	return newBadRequest("IncompleteBody", "aws-chunked body: "+format, arguments...)
}

func (c *chunkReader) Read(output []byte) (int, error) {
	if c.err == nil && c.remaining == 0 {
		c.err = c.beginChunk()
	}
	if c.err != nil {
		return 0, c.err
	}
	count, err := c.source.Read(output[:min(uint64(len(output)), c.remaining)])
	c.remaining -= uint64(count)
	if c.dataHash != nil {
		c.dataHash.Write(output[:count])
	}
	c.err = err
	if err == io.EOF {
		c.err = newFramingError("the final chunk is missing")
	}
	return count, c.err
}

// beginChunk ends the previous chunk and reads the next one's header. After the final chunk it returns io.EOF.
func (c *chunkReader) beginChunk() error {
	if c.isInChunk {
		if err := c.endChunk(); err != nil {
			return err
		}
	}
	line, err := c.readLine()
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	size, signature, _ := strings.Cut(line, ";chunk-signature=")
	if c.remaining, err = strconv.ParseUint(size, 16, 63); err != nil {
		return newFramingError("%q is not a chunk header", line)
	}
	c.chunkSignature, c.isInChunk = signature, true
	if c.remaining > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	return c.readTrailer()
}

func (c *chunkReader) endChunk() error {
	line, err := c.readLine()
	if errors.Is(err, io.EOF) || line != "" {
		return newFramingError("a chunk does not end at its declared size")
	}
	if err != nil {
		return err
	}
	return c.verifyChunk()
}

func (c *chunkReader) verifyChunk() error {
	if c.dataHash == nil {
		return nil
	}
	c.lastSignature = c.identity.signingKey.SignChunk(c.identity.timestamp, c.lastSignature, [sha256.Size]byte(c.dataHash.Sum(nil)))
	c.dataHash.Reset()
	if !c.lastSignature.Matches(c.chunkSignature) {
		return errSignatureMismatch
	}
	return nil
}

// readTrailer reads to the end of the body, and returns io.EOF if the trailer is as declared.
func (c *chunkReader) readTrailer() error {
	var signature string
	for range maxTrailerLineCount {
		line, err := c.readLine()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		switch name, value, _ := strings.Cut(line, ":"); {
		case line == "":
		case strings.EqualFold(name, trailerSignatureName):
			signature = strings.TrimSpace(value)
		case c.trailerName != "" && c.trailerValue == "" && strings.EqualFold(name, c.trailerName):
			c.trailerValue = strings.TrimSpace(value)
		default:
			return newBadRequest("MalformedTrailerError", "trailer %q is repeated or not declared in x-amz-trailer", name)
		}
		if errors.Is(err, io.EOF) {
			return c.verifyTrailer(signature)
		}
	}
	return newBadRequest("MalformedTrailerError", "the trailer has more than %d lines", maxTrailerLineCount)
}

func (c *chunkReader) verifyTrailer(signature string) error {
	if c.trailerName == "" {
		return io.EOF
	}
	if c.trailerValue == "" {
		return newBadRequest("MalformedTrailerError", "the declared trailer %q is missing", c.trailerName)
	}
	if c.dataHash != nil {
		expected := c.identity.signingKey.SignTrailer(c.identity.timestamp, c.lastSignature, []byte(c.trailerName+":"+c.trailerValue+"\n"))
		if !expected.Matches(signature) {
			return errSignatureMismatch
		}
	}
	return io.EOF
}

func (c *chunkReader) readLine() (string, error) {
	line, err := c.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", newFramingError("a line exceeds %d bytes", c.source.Size())
	}
	return strings.TrimRight(string(line), "\r\n"), err
}
