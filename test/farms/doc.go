// Package farms tests what a render farm uses, on one cluster of real processes: pinned views, and `ostraka run`.
package farms
