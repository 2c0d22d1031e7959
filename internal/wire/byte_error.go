package wire

// FindByteError returns an index and a mask such that data has checksum after data[index] ^= mask, or a mask of 0.
// Other damage gives a false result with a probability of 255*len(data)/2^32, so the caller must verify it.
func FindByteError(data []byte, checksum uint32) (index int, mask byte) {
	syndrome := Checksum(data) ^ checksum
	if syndrome == 0 {
		return 0, 0
	}
	var masksByTopByte [256]byte
	for candidate, entry := range castagnoli {
		masksByTopByte[entry>>24] = byte(candidate)
	}
	// Each step reverses the CRC of one byte without an error.
	for index = len(data) - 1; index >= 0; index-- {
		mask = masksByTopByte[syndrome>>24]
		if syndrome == castagnoli[mask] {
			return index, mask
		}
		syndrome = (syndrome^castagnoli[mask])<<8 | uint32(mask)
	}
	return 0, 0
}
