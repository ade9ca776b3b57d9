//go:build !amd64

package prefetch

import "unsafe"

func lines(_, _ uintptr) {}

func farLines(_, _ uintptr) {}

func linesToWrite(_, _ uintptr) {}

func numbered(_, _ uintptr, _ unsafe.Pointer, _, _ uintptr, _ int, _ uint32) {}

func farNumbered(_, _ uintptr, _ unsafe.Pointer, _, _ uintptr, _ int, _ uint32) {}

func pointed(unsafe.Pointer, int, uintptr) {}
