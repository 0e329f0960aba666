//! Edge-triggered readiness, which is the only kind that tokio asks for.

use std::{
    cell::RefCell,
    rc::{Rc, Weak},
};

use crate::scheduler::Changes;

#[derive(Default)]
pub struct Epoll {
    /// Each token with the events that it has not been told yet.
    ready: RefCell<Vec<(u64, i32)>>,
    changes: Changes,
}

impl Epoll {
    pub fn raise(&self, token: u64, events: i32) {
        let mut ready = self.ready.borrow_mut();
        match ready.iter_mut().find(|(known, _)| *known == token) {
            Some((_, earlier)) => *earlier |= events,
            None if events != 0 => ready.push((token, events)),
            None => {}
        }
        self.changes.announce();
    }

    pub async fn wait(&self, most: usize) -> Vec<(u64, i32)> {
        self.changes.until(|| !self.ready.borrow().is_empty()).await;
        let mut ready = self.ready.borrow_mut();
        let count = most.min(ready.len());
        ready.drain(..count).collect()
    }
}

/// Those who watch one descriptor, each with its token.
#[derive(Default)]
pub struct Watchers(RefCell<Vec<(Weak<Epoll>, u64)>>);

impl Watchers {
    pub fn add(&self, epoll: &Rc<Epoll>, token: u64) {
        self.0.borrow_mut().push((Rc::downgrade(epoll), token));
    }

    /// Takes back untold events too, since a token may point to memory that is about to be freed.
    pub fn remove(&self, epoll: &Rc<Epoll>) {
        let mut watchers = self.0.borrow_mut();
        for (_, token) in watchers.extract_if(.., |(it, _)| it.as_ptr() == Rc::as_ptr(epoll)) {
            epoll.ready.borrow_mut().retain(|(other, _)| *other != token);
        }
    }

    pub fn raise(&self, events: i32) {
        for (epoll, token) in self.0.borrow().iter() {
            if let Some(epoll) = epoll.upgrade() {
                epoll.raise(*token, events);
            }
        }
    }
}
