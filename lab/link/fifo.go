package link

// fifo is a queue whose items lie side by side, so that many delayed writes leave in one system call.
type fifo[T any] struct {
	all  []T
	head int
}

func (f *fifo[T]) items() []T { return f.all[f.head:] }

func (f *fifo[T]) len() int { return len(f.all) - f.head }

func (f *fifo[T]) drop(count int) { f.head += count }

func (f *fifo[T]) push(items ...T) {
	// Sliding only when at least half is spent keeps the cost per item constant.
	if len(f.all)+len(items) > cap(f.all) && f.head >= f.len() {
		f.all, f.head = f.all[:copy(f.all, f.items())], 0
	}
	f.all = append(f.all, items...)
}
