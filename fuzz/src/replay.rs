//! The run that every change must pass: a saved corpus, and a fixed list of mutations of it.
//!
//! libFuzzer's search depends on addresses, on the processor and on the clock, so its seed does not
//! repeat it. Here the inputs depend on nothing but the corpus.

use std::{
    fs,
    panic::{self, AssertUnwindSafe},
    path::Path,
    process,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use crate::target::{MEMORY, Target};

const MUTATIONS: usize = 50_000;
const EDGE_BYTES: [u8; 6] = [0, 1, 0x7f, 0x80, 0xfe, 0xff];
/// The limits that libFuzzer has in a search.
const MOST_TIME: Duration = Duration::from_secs(60);
const MOST_MEMORY: usize = 2 << 30;

static TRIED: AtomicUsize = AtomicUsize::new(0);

/// Ends the process at the first input that fails, and leaves that in the file `crash`.
pub fn run(target: &Target, folder: &Path) {
    let read = |entry: std::io::Result<fs::DirEntry>| fs::read(entry?.path());
    let mut corpus: Vec<_> = fs::read_dir(folder).unwrap().map(|it| read(it).unwrap()).collect();
    corpus.sort();

    // libFuzzer's hook would abort before the input is saved.
    drop(panic::take_hook());
    thread::spawn(watch);
    let (mut dice, began) = (Dice(1), Instant::now());
    let mutations = (0..MUTATIONS).map(|_| mutation(&corpus, &mut dice));
    for input in corpus.iter().cloned().chain(mutations) {
        if panic::catch_unwind(AssertUnwindSafe(|| target.run(&input))).is_err() {
            fs::write("crash", input).unwrap();
            process::exit(1);
        }
        TRIED.fetch_add(1, Relaxed);
    }
    let (saved, seconds) = (corpus.len(), began.elapsed().as_secs());
    eprintln!("corp: {saved} Done {} runs in {seconds} s", saved + MUTATIONS);
}

/// Ends the process if one input never ends.
fn watch() {
    let (mut input, mut began) = (0, Instant::now());
    while began.elapsed() < MOST_TIME && MEMORY.current_usage() < MOST_MEMORY {
        thread::sleep(Duration::from_millis(100));
        if TRIED.load(Relaxed) != input {
            (input, began) = (TRIED.load(Relaxed), Instant::now());
        }
    }
    eprintln!("input {input} took too much time or memory");
    process::exit(1);
}

fn mutation(corpus: &[Vec<u8>], dice: &mut Dice) -> Vec<u8> {
    let mut input = corpus[dice.below(corpus.len())].clone();
    for _ in 0..=dice.below(3) {
        let other = &corpus[dice.below(corpus.len())];
        let (piece, here) = (&other[dice.span(other.len())], dice.span(input.len()));
        match dice.below(7) {
            0 | 1 if !here.is_empty() => input[here.start] ^= 1 << dice.below(8),
            2 if !here.is_empty() => input[here.start] = dice.below(256) as u8,
            3 => input[here].fill(EDGE_BYTES[dice.below(EDGE_BYTES.len())]),
            4 => drop(input.drain(here)),
            5 => input[here.start..].iter_mut().zip(piece).for_each(|(old, new)| *old = *new),
            _ => drop(input.splice(here.start..here.start, piece.iter().copied())),
        }
    }
    input
}

/// A linear congruential generator, so that no new release of a library changes the inputs.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as usize % bound.max(1)
    }

    /// Up to 128 of so many bytes, and mostly a few.
    fn span(&mut self, length: usize) -> std::ops::Range<usize> {
        let (start, longest) = (self.below(length), 1 << self.below(8));
        start..length.min(start + 1 + self.below(longest))
    }
}
