package gateway

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
)

const (
	maxDeleteCount = 1000
	// deleteConcurrency lets the coordinator pack many deletions into one batch.
	deleteConcurrency = 250
	// maxConcurrentDeletions is half of the calls that the connection to a home admits for all buckets. One bucket can have half of it.
	maxConcurrentDeletions = 4096
	// A step that is refused for overload is repeated after refusalDelay: the admission of a request, or the deletion of a key.
	refusalDelay            = 25 * time.Millisecond
	maxAdmissionRepeatCount = 20
	maxDeletionRepeatCount  = 80
)

// deletionList is a DeleteObjects request.
type deletionList struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deletion   `xml:"Object"`
	Others  []xmlElement `xml:",any"`
}

type deletion struct {
	Key       string
	VersionID string `xml:"VersionId"`
	ETag      *string
	Others    []xmlElement `xml:",any"`

	err          error
	mayBeApplied bool
}

func parseDeletionList(r *request) (*deletionList, error) {
	body, err := openPayload(r)
	if err != nil {
		return nil, err
	}
	list := new(deletionList)
	if err := body.decodeDocument(list, maxDeleteCount); err != nil {
		return nil, err
	}
	if len(list.Objects) == 0 || len(list.Objects) > maxDeleteCount {
		return nil, newBadRequest("MalformedXML", "the request lists %d keys, expected 1 to %d", len(list.Objects), maxDeleteCount)
	}
	for _, object := range list.Objects {
		if err := refuseElements(object.Others); err != nil {
			return nil, err
		}
	}
	return list, refuseElements(list.Others)
}

// deleteObjects makes each key its own operation, because S3 reports a failed condition or a conflict for that key alone.
func (h *handler) deleteObjects(r *request) error {
	list, err := parseDeletionList(r)
	if err != nil {
		return err
	}
	if err := list.deleteKeys(r, h.deletionLimiter); err != nil {
		return err
	}
	document := newDocument("DeleteResult", s3Namespace)
	for _, object := range list.Objects {
		switch {
		case object.err != nil:
			failure := convertError(object.err)
			document.openElement("Error")
			document.addText("Key", object.Key)
			document.addText("Code", failure.code)
			document.addText("Message", failure.message)
			document.closeElement("Error")
		case !list.Quiet:
			document.openElement("Deleted")
			document.addText("Key", object.Key)
			document.closeElement("Deleted")
		}
	}
	r.sendDocument(http.StatusOK, document)
	return nil
}

// deleteKeys returns an error that is not specific to one key. Clients retry those only if the whole request fails.
func (l *deletionList) deleteKeys(r *request, deletionLimiter *limiter.Limiter[string]) (err error) {
	repeatCount := 0
	if len(l.Objects) > 1 {
		cost := int64(min(len(l.Objects), deleteConcurrency))
		if err := admitDeletions(r, deletionLimiter, cost); err != nil {
			return err
		}
		defer deletionLimiter.Release(r.bucket, cost)
		// One read gives all late deletions their base. An immediate chunk needs none, so a gateway without a read quorum can forward it.
		if len(l.Objects) > deleteConcurrency || time.Since(r.startTime) >= refusalDelay {
			if r.allocation, err = r.beginWrite(""); err != nil {
				return err
			}
		}
		// From here, a refusal of one key would leave the outcome of all unknown.
		repeatCount = maxDeletionRepeatCount
	}
	for objects := range slices.Chunk(l.Objects, deleteConcurrency) {
		if err := r.checkCaller(); err != nil {
			return l.describeFailure(err)
		}
		var group errgroup.Group
		for index := range objects {
			object := &objects[index]
			group.Go(func() error {
				object.err = repeatWhileRefused(r.ctx, repeatCount, func() error { return object.deleteKey(r) })
				if object.err == nil || isKeyError(object.err) {
					return nil
				}
				return object.err
			})
		}
		if err := group.Wait(); err != nil {
			return l.describeFailure(err)
		}
	}
	return nil
}

func admitDeletions(r *request, deletionLimiter *limiter.Limiter[string], cost int64) error {
	return repeatWhileRefused(r.ctx, maxAdmissionRepeatCount, func() error {
		if !deletionLimiter.TryAcquire(r.bucket, cost) {
			return client.ErrOverloaded
		}
		return nil
	})
}

func repeatWhileRefused(ctx context.Context, repeatCount int, step func() error) error {
	for ; ; repeatCount-- {
		err := step()
		isRefused := errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrOutcomeUnknown)
		if !isRefused || repeatCount == 0 || !wait.Sleep(ctx, refusalDelay) {
			return err
		}
	}
}

func isKeyError(err error) bool {
	_, isRefusal := errors.AsType[*apiError](err)
	return isRefusal || errors.Is(err, client.ErrConflict)
}

// describeFailure keeps err from claiming that nothing was applied if a key was or may have been deleted.
func (l *deletionList) describeFailure(err error) error {
	if slices.ContainsFunc(l.Objects, func(object deletion) bool { return object.mayBeApplied }) {
		return fmt.Errorf("%w: some keys may be deleted: %s", client.ErrOutcomeUnknown, err.Error())
	}
	return err
}

func (d *deletion) deleteKey(r *request) (err error) {
	if err := checkKey(d.Key); err != nil {
		return err
	}
	if err := checkVersionID(d.VersionID); err != nil {
		return err
	}
	if err := r.authorizeListedKey(d.Key); err != nil {
		return err
	}
	options := client.DeleteOptions{IgnoreMissing: true}
	if d.ETag != nil {
		if options.Condition, err = parseMatchCondition(*d.ETag); err != nil {
			return err
		}
	}
	allocation, err := r.protectRecentSave(d.Key)
	if err == nil {
		_, err = allocation.Delete(r.ctx, d.Key, options)
	}
	if err = r.settleAttempts(d.Key, err); errors.As(err, new(*engine.AlreadyAppliedError)) {
		err = nil
	}
	d.mayBeApplied = err == nil || errors.Is(err, client.ErrOutcomeUnknown)
	return err
}
