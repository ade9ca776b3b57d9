package bucket_test

import (
	"testing"

	"tidewater/internal/store/bucket"
	"tidewater/internal/store/bucket/buckettest"
)

func TestAProbeFailsAtAPlaceThatWouldLoseHistory(t *testing.T) {
	for _, fault := range append(buckettest.Faults, buckettest.None) {
		var place buckettest.Memory
		if fault == buckettest.Swapping {
			place.Store("other", make([]byte, 100))
		}
		place.Set(fault)
		if err := bucket.Probe(t.Context(), &place); (err == nil) != (fault == buckettest.None) {
			t.Errorf("with the fault %q it gives %v", fault, err)
		}
	}
}
