// Package ahead spreads the independent part of a sequential job over every core.
package ahead

import (
	"iter"
	"runtime"
	"sync"
)

// maxWorkers bounds the results that are made ahead of their turn.
const maxWorkers = 16

// Map yields work's result for each input, in order. It draws the inputs on one
// goroutine and works on several. None of them outlives the loop.
func Map[In, Out any](inputs iter.Seq[In], work func(In) Out) iter.Seq[Out] {
	return func(yield func(Out) bool) {
		results, stop := make(chan chan Out, min(2*runtime.GOMAXPROCS(0), maxWorkers)), make(chan struct{})
		var group sync.WaitGroup
		defer group.Wait()
		defer close(stop)
		group.Go(func() {
			defer close(results)
			for input := range inputs {
				result := make(chan Out, 1)
				select {
				case results <- result:
					group.Go(func() { result <- work(input) })
				case <-stop:
					return
				}
			}
		})
		for result := range results {
			if !yield(<-result) {
				return
			}
		}
	}
}
