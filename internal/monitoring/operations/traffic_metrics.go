package operations

import "strconv"

func (s *Service) collectTrafficMetrics(output metricWriter) {
	traffic := s.config.GetTraffic()
	for _, sent := range traffic.Sent {
		labels := []string{"kind", sent.Kind, "method", strconv.Itoa(sent.MethodNumber)}
		output.writeCounter("rpc_sent_frames_total", "RPC frames for other processes, by the method's number.", sent.FrameCount, labels...)
		output.writeCounter("rpc_sent_bytes_total", "Bytes of those frames.", sent.ByteCount, labels...)
		output.writeCounter("rpc_socket_writes_total", "Writes to RPC connections, by their first frame.", sent.WriteCount, labels...)
	}
	output.writeCounter("rpc_dials_total", "Attempts to open an RPC connection.", traffic.DialCount)
	output.writeGauge("rpc_connections", "Open RPC connections.", float64(traffic.DialedCount), "origin", "dialed")
	output.writeGauge("rpc_connections", "Open RPC connections.", float64(traffic.AcceptedCount), "origin", "accepted")
}
