package main

// advisee is what a stream knows of its operator's advice.
type advisee struct {
	counted   bool // its operator counts among the advisers by this stream
	afterHead bool // the last frame was a Head
	rate      float32
}

// advised judges an Advice frame.
func (s *stream) advised(rate float32) {
	s.require(checkAdvice, s.operator, s.afterHead && rate >= 0 && rate != s.rate,
		"advice of %v follows %v (after a Head: %v)", rate, s.rate, s.afterHead)
	s.setAdvice(rate)
}

// setAdvice keeps the record's count of advisers. Only one stream to each operator counts.
func (s *stream) setAdvice(rate float32) {
	s.with(func() {
		if s.counted && s.rate > 0 {
			s.advisers--
		}
		if s.rate = rate; s.counted && rate > 0 {
			s.advisers++
		}
	})
}
