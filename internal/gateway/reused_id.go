package gateway

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// The SDK for C++ draws its invocation IDs from a pseudorandom generator, which each forked process copies. So a recorded result
// may be another call's. A first attempt is a new write if it was signed after that result, or a gateway has answered that call.
// If the two requests are identical, the key must also hold what the same machine has written, because a proxy sends such copies too.
// Any other request may be a repetition, by the SDK or a proxy, and succeeds only if that makes no difference.

const (
	cppUserAgent = "aws-sdk-cpp"
	// maxSendingDelay follows the time of a signature, which is rounded down to a second. The SDK repeats an unanswered attempt after 3 s.
	maxSendingDelay = 2 * time.Second
	// minAnswerCount times are always retained, three for each request.
	minAnswerCount = 192 << 10
	// signatureBits of an encoded attempt have the time of its signature, in seconds. They repeat after 12 days.
	signatureBits = 20
	signatureMask = 1<<signatureBits - 1
)

var errAmbiguousResult = fmt.Errorf("%w: a write with this %s was applied, but may be that of another process, "+
	"and the key is no longer as this request asks", client.ErrOutcomeUnknown, invocationHeader)

// mayReuseID reports whether another call may have had r.requestID. The ID of a multipart upload is unique.
func (r *request) mayReuseID() bool { return r.isFromCpp() && !r.hasParameter("uploadId") }

func (r *request) isFromCpp() bool { return strings.Contains(r.Header.Get("user-agent"), cppUserAgent) }

// getAnswerIDs names the requests with the ID of r, and those among them that have its signature and its content too.
// That SDK may leave the content unsigned.
func (r *request) getAnswerIDs() (anyID, identicalID cluster.UniqueID) {
	callID := string(r.getCallID().AppendKey(nil))
	var contentMD5 []byte
	if r.verifiedBody != nil {
		contentMD5 = r.verifiedBody.actualMD5
	}
	return hashFields(callID), hashFields(callID, r.timestamp, string(r.signature[:]), string(contentMD5))
}

// getKeyStateID names the write by the machine and the access key of r that has given key this version, or 0 for a deletion.
func (r *request) getKeyStateID(key string, version uint64) cluster.UniqueID {
	return hashFields(r.getClientHost(), r.accessKey.ID, r.bucket, key, strconv.FormatUint(version, 10))
}

// answeredCalls has the times at which this gateway gave final answers to requests with mayReuseID, by getAnswerIDs,
// and at which it applied a write of the SDK for C++, by getKeyStateID.
type answeredCalls struct {
	mutex sync.Mutex
	times recentMap[cluster.UniqueID, time.Time]
}

func (c *answeredCalls) trackRequest(r *request) {
	if !r.isFromCpp() {
		return
	}
	if r.isCompletion() || r.mayReuseID() {
		r.recordVersion = func(key string, version uint64) {
			if r.Method != http.MethodPut && !r.isCompletion() {
				version = 0
			}
			c.recordTime(r.getKeyStateID(key, version))
		}
	}
	if !r.mayReuseID() {
		return
	}
	if r.answers = c; r.attempt == 1 {
		r.replaceReusedID = c.newIDReplacer(r)
	}
}

// recordAnswer must precede the sending of the answer, upon which a proxy may close the connection. Only its first call counts.
func (r *request) recordAnswer(err error) {
	c := r.answers
	if r.answers = nil; c == nil || (err != nil && isRetryable(err)) || r.HasPeerClosed() {
		return
	}
	// The answer to a repetition shows no other call to a proxy's copy of the first attempt.
	if r.attempt == 1 {
		c.recordTime(r.getAnswerIDs())
	}
}

func (c *answeredCalls) recordTime(ids ...cluster.UniqueID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		c.times.setValue(id, time.Now(), minAnswerCount)
	}
}

func (c *answeredCalls) findLocalAnswer(id cluster.UniqueID) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	answeredAt, _ := c.times.findValue(id)
	return answeredAt
}

// findLastAnswer asks all gateways. It returns zero if none knows one.
func (c *answeredCalls) findLastAnswer(r *request, id cluster.UniqueID) time.Time {
	answeredAt := c.findLocalAnswer(id)
	for _, write := range r.getHandle().BeginCall().FetchClientWrites(r.ctx, id) {
		if write.StartTime.After(answeredAt) {
			answeredAt = write.StartTime
		}
	}
	return answeredAt
}

// newIDReplacer returns engine.Caller.ReplaceReusedID for a first attempt.
func (c *answeredCalls) newIDReplacer(r *request) func(string, cluster.UniqueID, engine.RecordedResult) (cluster.UniqueID, bool) {
	// The IDs depend on the body, which is complete only at the commit.
	findAnyAnswer := sync.OnceValue(func() time.Time { id, _ := r.getAnswerIDs(); return c.findLastAnswer(r, id) })
	findIdenticalAnswer := sync.OnceValue(func() time.Time { _, id := r.getAnswerIDs(); return c.findLastAnswer(r, id) })
	return func(key string, id cluster.UniqueID, recorded engine.RecordedResult) (cluster.UniqueID, bool) {
		switch answeredAt := findIdenticalAnswer(); {
		case recorded.Time.After(r.getSignedTime().Add(maxSendingDelay)):
			// A repetition may have overtaken this attempt.
			return id, false
		case !answeredAt.IsZero():
			// Two calls have one signature only within a second. A later request is a proxy's copy.
			return cluster.UniqueID{}, r.startTime.Sub(answeredAt) < maxSendingDelay && c.isLastWriter(r, key)
		case id != r.requestID:
			return id, false
		default:
			// A proxy's copy of this attempt gets the same new ID.
			_, identicalID := r.getAnswerIDs()
			return identicalID, r.startTime.Sub(findAnyAnswer()) < 2*maxClockSkew || r.isSignedAfter(recorded)
		}
	}
}

// isLastWriter reports whether the present state of key is a recent write by the SDK for C++, with the machine and the access key of r.
// The conflict check covers a change after this read.
func (c *answeredCalls) isLastWriter(r *request, key string) bool {
	current, err := r.allocation.Stat(r.ctx, key)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return false
	}
	return r.startTime.Sub(c.findLastAnswer(r, r.getKeyStateID(key, current.Version))) < maxSendingDelay
}

func (r *request) getSignedTime() time.Time {
	signedTime, _ := time.Parse(sigv4.TimestampLayout, r.timestamp) // The authentication has parsed it.
	return signedTime
}

// encodeAttempt returns engine.Caller.Attempt. For a request with mayReuseID, the members then keep the time of its signature with
// its result. The attempts of a call keep their order.
func (r *request) encodeAttempt() uint32 {
	if !r.mayReuseID() {
		return r.attempt
	}
	return min(r.attempt, math.MaxUint32>>signatureBits)<<signatureBits | uint32(r.getSignedTime().Unix())&signatureMask
}

// isSignedAfter reports whether r was signed after the request with the recorded result had ended. A client's clock that is ahead
// can feign that, so the recorded signature must be earlier too, or else the clock must seem right.
func (r *request) isSignedAfter(recorded engine.RecordedResult) bool {
	signedTime := r.getSignedTime()
	delay := signedTime.Sub(recorded.Time)
	if delay <= time.Second || delay > maxClockSkew+time.Second {
		return delay > time.Second
	}
	switch attempt, err := recorded.ReadAttempt(); {
	case err != nil:
		return false
	case attempt > signatureMask:
		secondCount := (uint32(signedTime.Unix()) - attempt) & signatureMask
		return secondCount > 0 && secondCount < signatureMask/2
	default:
		return signedTime.Sub(r.startTime) < time.Second
	}
}

// verifyRecordedResult returns the *engine.AlreadyAppliedError of the current file if key is as r asks, and otherwise an unknown outcome.
func (r *request) verifyRecordedResult(key string, recorded *engine.AlreadyAppliedError) error {
	current, err := r.allocation.Stat(r.ctx, key)
	isAbsent, isRequested := errors.Is(err, client.ErrNotFound), false
	switch {
	case r.Method != http.MethodPut && isAbsent:
		return recorded
	case r.Method == http.MethodPut && err == nil:
		isRequested, err = r.isRequestedFile(&current, recorded)
	}
	switch {
	case isRequested:
		return &engine.AlreadyAppliedError{Version: current.Version, ETag: current.ETag, Time: current.ModTime}
	case err == nil || errors.Is(err, client.ErrNotFound):
		return errAmbiguousResult
	default:
		return markOutcomeUnknown(err)
	}
}

// isRequestedFile reports whether current has the content and the headers that the PutObject or CopyObject r would store.
func (r *request) isRequestedFile(current *client.FileInfo, recorded *engine.AlreadyAppliedError) (bool, error) {
	attributes, _ := parseAttributes(r) // An invalid request matches only a file without attributes.
	hasContent := r.verifiedBody != nil && hex.EncodeToString(r.verifiedBody.actualMD5) == current.ETag
	if r.copySource != nil {
		source, err := r.copySource.allocation.Stat(r.ctx, r.copySource.key)
		if err != nil {
			return false, err
		}
		// The copy of a multipart object from another bucket has a new ETag.
		hasContent = source.ETag == current.ETag || (current.Version == recorded.Version && source.ModTime.Before(recorded.Time))
		if r.Header.Get("x-amz-metadata-directive") != "REPLACE" {
			attributes = selectHeaderAttributes(source.Attributes)
		}
	}
	return hasContent && maps.Equal(attributes, selectHeaderAttributes(current.Attributes)), nil
}

func selectHeaderAttributes(attributes map[string]string) map[string]string {
	selected := maps.Clone(attributes)
	maps.DeleteFunc(selected, func(name, _ string) bool { return !isHeaderAttribute(name) })
	return selected
}
