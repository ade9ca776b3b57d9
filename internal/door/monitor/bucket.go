package monitor

import "tidewater/internal/store/bucket"

// Bucket adds the metrics of a node's bucket, unless it has none.
func (s Scrape) Bucket(b *bucket.Bucket) {
	if b == nil {
		return
	}
	status := b.Status()
	s.Gauge("bucket_lag_seconds", "Time since there was last no volume to upload.", status.Lag.Seconds())
	s.Gauge("bucket_overdue_bytes", "Bytes beyond the retained size that wait to be confirmed in the bucket.", float64(status.OverdueBytes))
	s.Gauge("bucket_lacking_positions", "Positions that the bucket ought to have, and that neither it nor the disk has.", float64(status.LackingPositions))
	s.Gauge("bucket_lacking_reports", "Blocks whose reports the bucket ought to have, and neither it nor the disk has.", float64(status.LackingBlocks))
	s.Counter("bucket_sent_bytes", "Bytes of volumes written to the bucket.", status.SentBytes)
	s.Counter("bucket_received_bytes", "Bytes read from the bucket.", status.ReceivedBytes)
	s.Counter("bucket_failures", "Uploads, confirmations, refills and reads that failed.", status.Failures)
	s.Counter("bucket_false_volumes", "Times that a volume in the bucket proved lost, damaged or false.", status.Falsehoods)
}
