package audit

import (
	"cmp"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

// mergeWindow covers the duration of a request, and the differences between the servers' clocks.
const mergeWindow = time.Minute

// Filter selects records. Its zero fields select all.
type Filter struct {
	// Identity is the ID or the name of a key.
	Identity string
	// Path selects a file, or all below a directory, of Allocation.
	Allocation, Path string
	Action           Action
	Result           string
	Since, Until     time.Time
}

// SearchResult is the answer of Search.
type SearchResult struct {
	// Records has one element for each request, in order of time.
	Records []Record
	// Warnings names the places at which a log may lack records.
	Warnings []string
}

// Search merges the logs at paths, of any servers. It gives each native fetch the path under which its client found the blob.
func Search(paths []string, filter Filter) (*SearchResult, error) {
	found, warnings, err := findRequests(paths, &filter)
	if err != nil {
		return nil, err
	}
	fetches, err := findFetches(paths, &filter, indexLookups(found))
	found = append(slices.DeleteFunc(found, func(r Record) bool { return !filter.matchesEvent(&r) }), fetches...)
	// Only the merge shows the result of a request.
	found = slices.DeleteFunc(mergeRecords(found), func(r Record) bool { return filter.Result != "" && filter.Result != r.Result })
	return &SearchResult{Records: found, Warnings: warnings}, err
}

// findRequests omits the fetches. It includes the lookups that can explain one, whatever their own action and time.
func findRequests(paths []string, filter *Filter) (found []Record, warnings []string, err error) {
	// A gateway may lack the name of an allocation to which a native client writes. The nodes' records have it.
	var names sync.Map
	unnamedFilter := *filter
	unnamedFilter.Allocation = ""
	found, warnings, err = scanFiles(paths, func(r *Record) bool {
		if r.Allocation != "" && r.AllocationID != "" {
			names.LoadOrStore(r.AllocationID, r.Allocation)
		}
		mayMatch := filter.matchesSubject(r) || (r.Allocation == "" && r.AllocationID != "" && unnamedFilter.matchesSubject(r))
		return r.Call != callFetch && mayMatch && (len(r.Blobs) > 0 || filter.matchesEvent(r))
	})
	for index := range found {
		if name, isKnown := names.Load(found[index].AllocationID); isKnown && found[index].Allocation == "" {
			found[index].Allocation = name.(string)
		}
	}
	return slices.DeleteFunc(found, func(r Record) bool { return !filter.matchesSubject(&r) }), warnings, err
}

// findFetches also reads the lookups of the selected blobs under other paths, so that the reader of a copy is not blamed.
func findFetches(paths []string, filter *Filter, selected lookupIndex) ([]Record, error) {
	selectsAllBlobs := filter.Allocation == "" && filter.Path == ""
	if (filter.Action != "" && filter.Action != ActionRead) || (len(selected) == 0 && !selectsAllBlobs) {
		return nil, nil
	}
	found, _, err := scanFiles(paths, func(r *Record) bool {
		isSelected := slices.ContainsFunc(r.Blobs, func(blob string) bool { return len(selected[[2]string{blob, ""}]) > 0 })
		if r.Call != callFetch {
			return isSelected
		}
		return (isSelected || (selectsAllBlobs && filter.matchesSubject(r))) && filter.matchesEvent(r)
	})
	lookups := indexLookups(slices.DeleteFunc(slices.Clone(found), func(r Record) bool { return r.Call == callFetch }))
	found = slices.DeleteFunc(found, func(r Record) bool { return r.Call != callFetch })
	for index := range found {
		lookups.attributeFetch(&found[index])
	}
	return slices.DeleteFunc(found, func(r Record) bool { return !filter.matchesSubject(&r) }), err
}

func (f *Filter) matchesSubject(r *Record) bool {
	isSelected := func(path string) bool {
		return path == f.Path || strings.HasPrefix(path, strings.TrimSuffix(f.Path, "/")+"/")
	}
	return (f.Identity == "" || f.Identity == r.Identity || f.Identity == r.IdentityName || f.Identity == r.ClaimedIdentity) &&
		(f.Allocation == "" || f.Allocation == r.Allocation || f.Allocation == r.AllocationID) &&
		(f.Path == "" || isSelected(r.Path) || isSelected(r.Source) || r.changesPrefixOf(f.Path))
}

func (r *Record) changesPrefixOf(path string) bool {
	return strings.HasSuffix(r.Call, "-prefix") && (strings.HasPrefix(path, r.Path) || (r.Source != "" && strings.HasPrefix(path, r.Source)))
}

func (f *Filter) matchesEvent(r *Record) bool {
	return (f.Action == "" || f.Action == r.Action) && !r.Time.Before(f.Since) && (f.Until.IsZero() || !r.Time.After(f.Until))
}

// lookupIndex maps a blob, and a blob with an identity, to the records that have it, in order of time.
type lookupIndex map[[2]string][]*Record

func indexLookups(records []Record) lookupIndex {
	sortByTime(records)
	lookups := lookupIndex{}
	for index := range records {
		for _, blob := range records[index].Blobs {
			for _, key := range [][2]string{{blob, records[index].Identity}, {blob, ""}} {
				lookups[key] = append(lookups[key], &records[index])
			}
		}
	}
	return lookups
}

// attributeFetch prefers the client's own latest lookup, because copies share a blob. A client may also learn of a blob from another.
func (l lookupIndex) attributeFetch(fetch *Record) {
	for _, blob := range fetch.Blobs {
		candidates := l[[2]string{blob, fetch.Identity}]
		if len(candidates) == 0 {
			candidates = l[[2]string{blob, ""}]
		}
		if len(candidates) == 0 {
			continue
		}
		laterIndex, _ := slices.BinarySearchFunc(candidates, fetch.Time, func(r *Record, t time.Time) int { return r.Time.Compare(t) })
		lookup := candidates[max(0, laterIndex-1)]
		fetch.Allocation, fetch.AllocationID, fetch.Path, fetch.Version = lookup.Allocation, lookup.AllocationID, lookup.Path, lookup.Version
		if lookup.Identity == fetch.Identity && lookup.Action == ActionRead {
			fetch.RequestID = lookup.RequestID
		}
	}
}

func sortByTime(records []Record) {
	slices.SortStableFunc(records, func(a, b Record) int { return a.Time.Compare(b.Time) })
}

// resultRanks orders what the servers of one request have seen. Any success counts, because it reveals or changes something.
var resultRanks = map[string]int{ResultDenied: 1, ResultUnknown: 2, ResultAccepted: 3, ResultOK: 4}

// mergeRecords keeps one of the records that several members have of one native request.
func mergeRecords(records []Record) (merged []Record) {
	sortByTime(records)
	indexes := map[[8]string]int{}
	for _, record := range records {
		host, _, _ := net.SplitHostPort(record.Address)
		call, subject := record.Call, cmp.Or(record.Path, strings.Join(record.Blobs, ","))
		if record.Action == ActionRead {
			call = ""
		}
		key := [8]string{record.Identity, host, record.RequestID, string(record.Action), call, record.AllocationID, subject, record.Source}
		index, found := indexes[key]
		isMergeable := record.Interface == "native" && record.Identity != ""
		switch {
		case !isMergeable || !found || record.Time.Sub(merged[index].Time) > mergeWindow:
			indexes[key], merged = len(merged), append(merged, record)
		case resultRanks[record.Result] > resultRanks[merged[index].Result]:
			record.Time = merged[index].Time
			merged[index] = record
		}
	}
	return merged
}
