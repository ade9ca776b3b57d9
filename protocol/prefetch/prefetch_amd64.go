package prefetch

import "unsafe"

func lines(first, last uintptr)

func farLines(first, last uintptr)

func linesToWrite(first, last uintptr)

//go:noescape
func numbered(table, size uintptr, items unsafe.Pointer, offset, stride uintptr, count int, mask uint32)

//go:noescape
func farNumbered(table, size uintptr, items unsafe.Pointer, offset, stride uintptr, count int, mask uint32)

//go:noescape
func pointed(values unsafe.Pointer, count int, offset uintptr)
