//! The address book as tasks share it: a lock, the clock, and signals for those who wait on it.

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::book::AddressBook;

pub(crate) struct Directory {
    book: Mutex<AddressBook>,
    /// Wakes discovery, which may have peers to greet.
    pub(crate) replan: Notify,
    /// Wakes the users of the working set.
    pub(crate) changes: watch::Sender<()>,
}

impl Directory {
    pub(crate) fn new() -> Self {
        let book = Mutex::new(AddressBook::new(rand::make_rng(), Instant::now()));
        Self { book, replan: Notify::new(), changes: watch::Sender::new(()) }
    }

    /// Uses the book in a way that leaves the working set as it is.
    pub(crate) fn note<T>(&self, action: impl FnOnce(&mut AddressBook) -> T) -> T {
        action(&mut self.book.lock())
    }

    /// Uses the book in a way that may change the working set.
    pub(crate) fn change<T>(&self, action: impl FnOnce(&mut AddressBook, Instant) -> T) -> T {
        let result = self.note(|book| action(book, Instant::now()));
        self.replan.notify_one();
        self.changes.send_replace(());
        result
    }
}
