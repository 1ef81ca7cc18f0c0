package gateway

import (
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/engine/transfer"
)

const (
	// A copy or a completion that still runs after earlyHeaderDelay sends status 200, as S3 does, and later has its result or its error
	// in the body. CopyObject does not: SDKs repeat a request after any such error, and the repetition would replace a conflicting save.
	// The exceptions are rclone, which repeats it after status 409 too, and the SDK for C++, which reports that conflict.
	earlyHeaderDelay = 30 * time.Second
	// cppEarlyHeaderDelay applies once the request has asked the nodes for data, because the SDK for C++ times out after 3 s.
	cppEarlyHeaderDelay = time.Second
	whitespaceInterval  = 250 * time.Millisecond
	// keepAliveText keeps the rate above the 1 byte a second that the SDK for C++ requires.
	keepAliveText = "        "
	// interimInterval separates the "100 Continue" responses that restart the read timeout of botocore's CopyObject, which is 60 s.
	// It is long, because Python accepts only 100 of them, and a proxy may take one for the final response.
	interimInterval = 45 * time.Second
	// prefixByteInterval spreads the 9 bytes that begin every status line over interimInterval, for clients with shorter read timeouts.
	prefixByteInterval = interimInterval / 10
)

// oldCppUserAgent matches the SDK for C++ before 1.10, which can take status 200 for success although the body has an error.
var oldCppUserAgent = regexp.MustCompile(`aws-sdk-cpp/1\.\d\.`)

// keepAlive writes to the response of a long request, so that its client does not time out.
type keepAlive struct {
	request *request

	// mutex guards the fields below, and the response until isStopped is set.
	mutex           sync.Mutex
	timer           *time.Timer
	hasMovedData    bool
	isStopped       bool
	lastInterimTime time.Time
	// prefixByteCount counts the prefix bytes that were due since lastInterimTime.
	prefixByteCount int
}

// runWithKeepAlive runs action, which must not use r.response. Its downloads end if the caller loses access or closes the connection.
func (r *request) runWithKeepAlive(action func() error) error {
	k := &keepAlive{request: r, lastInterimTime: r.startTime}
	r.ctx = transfer.WithDownloadObserver(r.ctx, func() error {
		k.runLocked(func() { k.hasMovedData = true })
		return r.checkWaitingCaller()
	})
	if r.AcceptsChunks() {
		k.runLocked(func() { k.timer = time.AfterFunc(whitespaceInterval, func() { k.runLocked(k.sendIfDue) }) })
		defer k.runLocked(func() {
			k.isStopped = true
			k.timer.Stop()
		})
	}
	return action()
}

func (k *keepAlive) runLocked(action func()) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	action()
}

func (k *keepAlive) sendIfDue() {
	if k.isStopped {
		return
	}
	r := k.request
	userAgent, elapsed := r.Header.Get("user-agent"), time.Since(r.startTime)
	isBotocore := strings.Contains(userAgent, "Botocore/") || strings.Contains(userAgent, "aws-cli/")
	// Other clients, such as s3fs, may take status 200 for success without reading the body.
	isAWSClient := isBotocore || strings.Contains(userAgent, "aws-sdk-")
	switch isCpp := strings.Contains(userAgent, cppUserAgent); {
	case oldCppUserAgent.MatchString(userAgent):
		// A timeout is safe, but after a false success pyarrow's move deletes the source.
	case isCpp && k.hasMovedData && elapsed > cppEarlyHeaderDelay:
		r.sendKeepAlive()
	case isCpp || (isAWSClient && r.hasParameter("uploadId")) || strings.HasPrefix(userAgent, "rclone/"):
		if elapsed > earlyHeaderDelay {
			r.sendKeepAlive()
		}
	case isBotocore:
		if time.Since(k.lastInterimTime) > interimInterval {
			k.lastInterimTime, k.prefixByteCount = time.Now(), 0
			r.response.SendInterim()
		}
	}
	if dueCount := int(time.Since(k.lastInterimTime) / prefixByteInterval); dueCount > k.prefixByteCount {
		k.prefixByteCount = dueCount
		r.response.SendPrefixByte()
	}
	k.timer.Reset(whitespaceInterval)
}

func (r *request) sendKeepAlive() {
	text := keepAliveText
	if !r.response.IsChunked() {
		r.response.AddHeader("Content-Type", "application/xml")
		r.response.WriteChunkedHeader(http.StatusOK)
		text = xmlDeclaration
	}
	_, _ = r.response.Write([]byte(text)) // the next checkWaitingCaller sees that the peer is gone
}
