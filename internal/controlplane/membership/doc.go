// Package membership decides which nodes hold the slots of each group: at a registration, a failure, a drain or a removal.
package membership
