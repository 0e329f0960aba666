//! Finds the frames in the bytes of an HTTP/2 connection, before the library has worked on them. No I/O.
//!
//! What bytes cost depends on the frames that they hold, so both ends of a connection count those.

use std::io;

use crate::params::MAX_SETTINGS;

/// What a caller sends before its first frame.
const PREFACE_LEN: usize = 24;
const HEAD_LEN: usize = 9;
/// A frame's length takes so many bytes, and its kind follows.
const LENGTH_LEN: usize = 3;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;

/// A frame that is about to be read.
pub(crate) struct Frame {
    /// With its head.
    pub size: usize,
    /// Whether it begins a call, or a reply.
    pub is_headers: bool,
}

/// Where one direction of a connection stands. The default is for what a server sends.
#[derive(Default)]
pub(crate) struct Frames {
    /// The bytes that are left of the current frame.
    skip: usize,
    /// The next frame's length, and how many bytes of that have been seen.
    length: usize,
    length_len: usize,
    settings: usize,
}

impl Frames {
    /// For what a caller sends.
    pub(crate) fn after_preface() -> Self {
        Self { skip: PREFACE_LEN, ..Self::default() }
    }

    /// Follows the next `bytes` up to the first frame that may not pass, and returns how many came
    /// before that. The rest must be shown again.
    ///
    /// A node sends its settings once. Each change would touch every open call, so it is an error
    /// to send many.
    pub(crate) fn follow(
        &mut self,
        bytes: &[u8],
        mut may_pass: impl FnMut(Frame) -> bool,
    ) -> io::Result<usize> {
        let mut at = 0;
        loop {
            let skipped = self.skip.min(bytes.len() - at);
            (at, self.skip) = (at + skipped, self.skip - skipped);
            let Some(&byte) = bytes.get(at) else { return Ok(at) };
            if self.length_len < LENGTH_LEN {
                self.length = self.length << 8 | usize::from(byte);
                (at, self.length_len) = (at + 1, self.length_len + 1);
                continue;
            }
            let size = HEAD_LEN + self.length;
            if !may_pass(Frame { size, is_headers: byte == HEADERS }) {
                return Ok(at);
            }
            self.settings += usize::from(byte == SETTINGS);
            if self.settings > MAX_SETTINGS {
                return Err(io::Error::other("the peer keeps changing its settings"));
            }
            (self.skip, self.length, self.length_len) = (size - LENGTH_LEN, 0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_frames_are_found_however_the_bytes_are_cut_and_held_back() {
        let sent = [(0, SETTINGS), (300, HEADERS), (70_000, 0), (0, HEADERS), (8, 6)];
        let mut bytes = vec![HEADERS; PREFACE_LEN];
        for (length, kind) in sent {
            bytes.extend(&u32::to_be_bytes(length)[1..]);
            bytes.push(kind);
            bytes.extend(vec![SETTINGS; 5 + length as usize]);
        }
        for piece in [1, 2, 7, 4096, bytes.len()] {
            let (mut frames, mut found, mut is_open) = (Frames::after_preface(), Vec::new(), true);
            for mut rest in bytes.chunks(piece) {
                while !rest.is_empty() {
                    let every_other = |frame: Frame| {
                        is_open = !is_open;
                        found.extend(is_open.then_some((frame.size, frame.is_headers)));
                        is_open
                    };
                    rest = &rest[frames.follow(rest, every_other).unwrap()..];
                }
            }
            assert_eq!(found, sent.map(|(length, kind)| (length as usize + 9, kind == HEADERS)));
        }
    }
}
