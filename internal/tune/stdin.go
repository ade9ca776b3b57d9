package tune

import (
	"os"
	"sync"
	"syscall"
)

// ParentPipe returns standard input, for a process that watches a pipe of its parent's all its life.
// Reads from it wait in the runtime's poller. One that waits in the kernel, if it begins just as a
// collection does, stops the whole process until its next timer, or for a minute if it has none yet.
var ParentPipe = sync.OnceValue(func() *os.File {
	_ = syscall.SetNonblock(syscall.Stdin, true) // if it is closed, the first read says so
	return os.NewFile(uintptr(syscall.Stdin), "standard input")
})
