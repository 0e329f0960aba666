//! Saving payments before they are sent.

use std::io;

use super::{Originals, Run};

/// Where a [`Run`] is kept, such as a file or a row of a database.
pub trait Record {
    /// Saves the run durably. None of it is sent unless this succeeds.
    fn before_sending(&mut self, run: &Run) -> io::Result<()>;

    /// Saves what is proven of the run, so that no later try needs those blocks. Losing that costs only time.
    /// No row in it is open that was signed anew and has not passed [`Self::before_sending`].
    fn afterwards(&mut self, _run: &Run) {}

    /// The key's latest nonces that hold no successor, if the record has all of the key's runs.
    fn originals(&self) -> Option<Originals> {
        None
    }

    /// Is told how many rows are left, after each that is paid.
    fn count_unpaid(&mut self, _rows: usize) {}
}
