package pool

// Index finds runs that belong to no pool by their whole names. It belongs to one goroutine.
type Index struct{ runs table[Run] }

// NewIndex returns an empty Index.
func NewIndex() *Index {
	x := new(Index)
	x.runs.init((*Run).Name)
	return x
}

// Add stores a run, unless it has one of that name which is not bare.
func (x *Index) Add(run *Run) {
	if known := x.runs.find(run.Name()); known != nil {
		if !known.Bare || known == run {
			return
		}
		x.runs.remove(known.place)
	}
	run.place = x.runs.add(run, run.Name())
}

// Find returns the run with a name, or nil.
func (x *Index) Find(name Name) *Run { return x.runs.find(name) }

// FindEach sets runs[i] to Find(names[i]), and takes the cache misses together.
func (x *Index) FindEach(names []Name, runs []*Run) {
	var keys [warmSpan]Key
	for len(names) > 0 {
		count := min(len(names), warmSpan)
		for i := range count {
			keys[i] = names[i].Key
		}
		x.runs.findEach(keys[:count], runs)
		WarmNames(runs[:count])
		for i, run := range runs[:count] {
			if run == nil || run.Key() != keys[i] || run.Digest != names[i].Digest {
				runs[i] = x.Find(names[i])
			}
		}
		names, runs = names[count:], runs[count:]
	}
}
