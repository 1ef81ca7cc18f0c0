package gc

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// holderCounts has the fewest members that hold any one stripe of a file. possible includes those that did not answer.
type holderCounts struct{ confirmed, possible int }

// stripeRun is the stripes [first, end) of a blob.
type stripeRun struct {
	blob       cluster.UniqueID
	first, end uint32
}

// holderCheck counts the members that hold the stripes of some files of owner.
type holderCheck struct {
	env   *wire.Environment
	owner cluster.AllocationID
	// isProbe means that no prune waits for the files.
	isProbe bool
	pages   []*holderPage
	// lastPages has the last of pages for each allocation that holds content.
	lastPages  map[cluster.AllocationID]*holderPage
	rangeCount int
	counts     []holderCounts
	// unconfirmed has, for an index of counts, the stripes that fewer than SuccessorQuorum members confirm.
	unconfirmed map[int][]stripeRun
}

// holderPage is one request, with the index in holderCheck.counts for each of its ranges.
type holderPage struct {
	request     wire.CheckStripes
	fileIndexes []int
	stripeCount uint32
}

func newHolderCheck(env *wire.Environment, owner cluster.AllocationID) *holderCheck {
	return &holderCheck{env: env, owner: owner, lastPages: map[cluster.AllocationID]*holderPage{}, unconfirmed: map[int][]stripeRun{}}
}

// CountHolders calls done with the fewest members that confirm any one stripe, for each of the blobs of owner.
func CountHolders(env *wire.Environment, owner cluster.AllocationID, blobs []history.Blob, done func([]int)) {
	check := newHolderCheck(env, owner)
	check.isProbe = true
	for _, blob := range blobs {
		check.addFile(&history.File{Extents: []history.Extent{{Blob: blob, Length: blob.Size}}})
	}
	check.countHolders(func() {
		confirmedCounts := make([]int, len(blobs))
		for index, counts := range check.counts {
			confirmedCounts[index] = counts.confirmed
		}
		done(confirmedCounts)
	})
}

// fileHolders has the result for one file.
type fileHolders struct {
	holderCounts
	unconfirmed []stripeRun
}

// successorHolders has the results for history.KeptRun.ListSuccessors.
type successorHolders struct{ current, renamed, replacement, former fileHolders }

func (h *holderCheck) addSuccessors(run history.KeptRun) {
	for _, file := range run.ListSuccessors() {
		h.addFile(file)
	}
}

// getSuccessorHolders returns the results for the call of addSuccessors with runIndex.
func (h *holderCheck) getSuccessorHolders(runIndex int) (holders successorHolders) {
	files := []*fileHolders{&holders.current, &holders.renamed, &holders.replacement, &holders.former}
	for offset, file := range files {
		index := len(files)*runIndex + offset
		*file = fileHolders{h.counts[index], h.unconfirmed[index]}
	}
	return holders
}

// addFile appends an element to counts. A file that is nil or empty counts as held by all members.
func (h *holderCheck) addFile(file *history.File) {
	h.counts = append(h.counts, holderCounts{cluster.MemberCount, cluster.MemberCount})
	if file == nil {
		return
	}
	for _, extent := range file.Extents {
		end := erasure.CountStripes(extent.Offset + extent.Length)
		for first := erasure.GetStripeIndex(extent.Offset); first < end && !extent.IsHole(); first += wire.MaxCheckedStripes {
			stripes := wire.StripeRange{Blob: extent.Blob.OmitLocation(), First: first, Count: min(end-first, wire.MaxCheckedStripes)}
			h.addRange(extent.Blob.GetAllocation(h.owner), stripes)
		}
	}
}

func (h *holderCheck) addRange(allocation cluster.AllocationID, stripes wire.StripeRange) {
	page := h.lastPages[allocation]
	if page == nil || len(page.fileIndexes) == wire.MaxCheckedRanges || page.stripeCount+stripes.Count > wire.MaxCheckedStripes {
		page = &holderPage{request: wire.CheckStripes{Allocation: allocation}}
		h.pages, h.lastPages[allocation] = append(h.pages, page), page
	}
	page.request.Ranges, page.fileIndexes = append(page.request.Ranges, stripes), append(page.fileIndexes, len(h.counts)-1)
	page.stripeCount += stripes.Count
	h.rangeCount++
}

// countHolders calls done once counts is final.
func (h *holderCheck) countHolders(done func()) {
	if len(h.pages) == 0 {
		done()
		return
	}
	page := h.pages[0]
	h.pages = h.pages[1:]
	finishPage := func(replies []*wire.CheckStripesReply) {
		h.addReplies(page, replies)
		h.requestSuccessors(page)
		h.countHolders(done)
	}
	group := h.env.Directory.GetGroup(page.request.Allocation.Group)
	if group == nil {
		finishPage(make([]*wire.CheckStripesReply, cluster.MemberCount))
		return
	}
	page.request.Epoch = group.Epoch
	host.CallPeers(h.env.Transport, listMembers(group, 0), &page.request, finishPage)
}

// requestSuccessors lets the full members of a data group use their reserve. The owner's members know the successors themselves.
func (h *holderCheck) requestSuccessors(page *holderPage) {
	group := h.env.Directory.GetGroup(page.request.Allocation.Group)
	if h.isProbe || page.request.Allocation == h.owner || group == nil {
		return
	}
	request := &wire.CheckPrune{Allocation: page.request.Allocation, Epoch: group.Epoch}
	for index, stripes := range page.request.Ranges {
		if h.counts[page.fileIndexes[index]].confirmed < SuccessorQuorum {
			request.Successors = append(request.Successors, stripes.Blob)
		}
	}
	if len(request.Successors) > 0 {
		host.CallPeers(h.env.Transport, listMembers(group, 0), request, func([]*wire.CheckPruneReply) {})
	}
}

func (h *holderCheck) addReplies(page *holderPage, replies []*wire.CheckStripesReply) {
	item := 0
	for index, stripes := range page.request.Ranges {
		fewest := &h.counts[page.fileIndexes[index]]
		for stripe := stripes.First; stripe < stripes.First+stripes.Count; stripe++ {
			counts := countItemHolders(replies, item)
			if counts.confirmed < SuccessorQuorum {
				h.addUnconfirmed(page.fileIndexes[index], stripes.Blob.ID, stripe)
			}
			*fewest = holderCounts{min(fewest.confirmed, counts.confirmed), min(fewest.possible, counts.possible)}
			item++
		}
	}
}

func (h *holderCheck) addUnconfirmed(fileIndex int, blob cluster.UniqueID, stripe uint32) {
	runs := h.unconfirmed[fileIndex]
	if last := len(runs) - 1; last >= 0 && runs[last].blob == blob && runs[last].end == stripe {
		runs[last].end++
	} else {
		h.unconfirmed[fileIndex] = append(runs, stripeRun{blob, stripe, stripe + 1})
	}
}

func countItemHolders(replies []*wire.CheckStripesReply, item int) (counts holderCounts) {
	for _, reply := range replies {
		if reply == nil || reply.Status != wire.StatusOK {
			counts.possible++
		} else if reply.IsHeld(item) {
			counts.confirmed++
			counts.possible++
		}
	}
	return counts
}
