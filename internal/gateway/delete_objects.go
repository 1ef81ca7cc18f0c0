package gateway

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
)

const (
	maxDeleteCount = 1000
	// deleteConcurrency lets the coordinator pack many deletions into one batch.
	deleteConcurrency = 250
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
	if err := list.deleteKeys(r); err != nil {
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
func (l *deletionList) deleteKeys(r *request) (err error) {
	if len(l.Objects) > deleteConcurrency {
		// Otherwise a later chunk would silently delete a file that was saved during an earlier one.
		if r.allocation, err = r.beginWrite(""); err != nil {
			return err
		}
	}
	for objects := range slices.Chunk(l.Objects, deleteConcurrency) {
		var group errgroup.Group
		for index := range objects {
			object := &objects[index]
			group.Go(func() error {
				object.err = object.deleteKey(r)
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
	options := client.DeleteOptions{IgnoreMissing: true}
	if d.ETag != nil {
		if options.Condition, err = parseMatchCondition(*d.ETag); err != nil {
			return err
		}
	}
	_, err = r.allocation.Delete(r.ctx, d.Key, options)
	d.mayBeApplied = err == nil || errors.Is(err, client.ErrOutcomeUnknown)
	return err
}
