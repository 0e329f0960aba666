//! Undoes one flipped bit in a record, which its CRC-32 locates. Other damage may pass for that, so the
//! result counts only once it is verified by hashes.

/// That of CRC-32, reflected.
const POLYNOMIAL: u32 = 0xEDB8_8320;

/// `difference` is the XOR of the checksum that `record` has and the one that was saved with it.
pub(crate) fn mended(mut record: Vec<u8>, difference: u32) -> Option<Vec<u8>> {
    // The bit is in the saved checksum.
    if difference.count_ones() <= 1 {
        return Some(record);
    }
    let earlier = |it: &u32| Some((it >> 1) ^ ((it & 1) * POLYNOMIAL));
    let differences = std::iter::successors(Some(POLYNOMIAL), earlier).take(8 * record.len());
    let from_end = { differences }.position(|it| it == difference)?;
    let at = record.len() - 1 - from_end / 8;
    record[at] ^= 0x80 >> (from_end % 8);
    Some(record)
}
