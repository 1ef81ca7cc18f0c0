package workload

import (
	"fmt"
	"hash/crc32"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

// All clients move to new directories in each period. That bounds the length of a
// history and the unknown outcomes in it, and leaves files from every moment for the final reads.
// In a period, each lane of workers shares one directory, which bounds the concurrency in its history.
const (
	periodLength = 2 * time.Second
	laneCount    = 5
	// The first hotLaneCount lanes share the first allocation.
	hotLaneCount = 2
	// In singleWriterLane only one Go client writes, so it keeps its ballot and never forwards.
	singleWriterLane = laneCount - 1
	// periodsPerWriter is the time after which the next client becomes that writer.
	periodsPerWriter = 3
)

var (
	// sharedAllocations after the first are used in turn, so each is idle most of the time.
	sharedAllocations = []string{
		"faults-hot", "faults-1", "faults-2", "faults-3", "faults-4", "faults-5", "faults-6", "faults-7" + record.LastWriterWinsSuffix,
	}
	singleWriterAllocation = "faults-single-writer"
	// machineTag keeps apart the directories of several machines that load one cluster.
	machineTag = crc32.ChecksumIEEE([]byte(record.GetClockID()))
)

// ListAllocations returns the names of the allocations that the workload uses.
func ListAllocations() []string {
	return append([]string{singleWriterAllocation}, sharedAllocations...)
}

func getPeriod(now int64) int64 { return now / int64(periodLength) }

func getDirectory(period int64, lane int) record.Directory {
	directory := record.Directory{Allocation: sharedAllocations[0], Name: fmt.Sprintf("%08x-%d-%d", machineTag, period, lane)}
	if lane == singleWriterLane {
		directory.Allocation = singleWriterAllocation
	} else if lane >= hotLaneCount {
		directory.Allocation = sharedAllocations[1+(2*period+int64(lane))%int64(len(sharedAllocations)-1)]
	}
	return directory
}

// FormatClientName returns the name under which the client with index appears in a record.
func FormatClientName(index int) string { return fmt.Sprint("client-", index) }

func formatGatewayName(index int) string { return fmt.Sprint("gateway-", index) }
