// Package logaddr names a place in the log, for packages that keep one but never touch the disk.
package logaddr

// Loc is the address of a byte in the log. It is never 0 and only grows. Byte
// i of a record's payload is at the record's Loc plus i.
type Loc uint64
