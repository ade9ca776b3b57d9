//go:build !amd64

package lane

func appendPlaces(b []byte, places []place) []byte { return appendEachPlace(b, places) }
