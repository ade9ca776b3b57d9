package main

// advisee is what a stream knows of its operator's advice.
type advisee struct {
	asked     bool
	afterHead bool // the last frame was a Head
	rate      float32
}

// advised judges an Advice frame.
func (s *stream) advised(rate float32) {
	s.require(checkAdvice, s.operator, s.asked && s.afterHead && rate >= 0 && rate != s.rate,
		"advice of %v follows %v (asked for: %v, after a Head: %v)", rate, s.rate, s.asked, s.afterHead)
	if s.asked {
		s.setAdvice(rate)
	}
}

// setAdvice keeps the record's count of advisers. Only one stream to each operator asks.
func (s *stream) setAdvice(rate float32) {
	s.with(func() {
		if s.rate > 0 {
			s.advisers--
		}
		if s.rate = rate; rate > 0 {
			s.advisers++
		}
	})
}
