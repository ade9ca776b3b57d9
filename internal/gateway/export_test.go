package gateway

const (
	MaxStreamWatches = maxStreamWatches
	ReplayDistance   = replayDistance
)

var ConnectionLimit = connectionLimit

// NewIntake returns what handles one connection's frames, and then discards the answers.
func NewIntake(s *Server) func(frame []byte) {
	in := &intake{server: s, source: &Source{}, box: newInbox()}
	return func(frame []byte) {
		in.handle(frame)
		in.box.take()
	}
}

// Crowd makes s count as crowded.
func Crowd(s *Server) { s.streams.Add(crowdedStreams) }
