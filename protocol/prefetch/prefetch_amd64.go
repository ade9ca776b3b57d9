package prefetch

func lines(first, last uintptr)
