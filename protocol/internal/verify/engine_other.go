//go:build !amd64

package verify

func newEngine() engine { return new(library) }

func newTables(encoding *[32]byte) tables { return newLibraryTables(encoding) }
